#include "worker/scene/job_loader.h"

#include "base/sampling/sampler.h"
#include "base/system/activity.h"
#include "base/system/resources.h"
#include "protocol/server_table.h"
#include "shading/shot_json.h"

namespace ferry {
namespace {

// Regions and pages are evicted without a word to the job loader.
constexpr Duration kIdleReviewPeriod = 100ms;

}  // namespace

JobLoader::JobLoader(WorkerContext& context, BlobSync& blob_sync, Handlers handlers)
    : context_(context),
      blob_sync_(blob_sync),
      handlers_(std::move(handlers)),
      memory_(context.blobs, context.budget) {
  lifetime_.every(context.runtime, kIdleReviewPeriod, [this] { make_room(); });
}

void JobLoader::apply(const pb::ScenePlan& plan) {
  PlannedScene& planned = scenes_[plan.index().id()];
  planned.index = plan.index();
  planned.replica_bytes = plan.replica_bytes();
}

void JobLoader::apply(const pb::ServerChanges& changes) {
  const auto found = scenes_.find(changes.scene());
  if (found == scenes_.end()) return;
  PlannedScene& planned = found->second;
  apply_server_changes(changes, planned.table);
  std::vector<WorkerNumber> servers;
  if (changes.is_traced()) servers = planned.table;
  if (servers == *planned.servers) return;
  planned.servers = std::make_shared<std::vector<WorkerNumber>>(std::move(servers));
  if (const auto scene = loaded(changes.scene())) scene->routes.reset();
}

void JobLoader::apply(const pb::JobPlan& plan) {
  if (!plan.tracing()) return forget_job(plan.job());
  if (find(plan.job()) != nullptr) return;
  Job& job = jobs_[job_number(plan.job())] = {plan, {plan.job()}};
  job.plan.clear_tiles();
}

void JobLoader::forget_job(JobId job) {
  if (find(job) != nullptr) jobs_.erase(job_number(job));
}

void JobLoader::forget_scene(const std::string& scene) {
  scenes_.erase(scene);
  divide_memory();
  if (memory_.drop(scene)) reclaim_memory();
}

void JobLoader::unload() {
  if (memory_.drop_all()) reclaim_memory();
}

bool JobLoader::lend(uint64_t bytes) {
  if (bytes > memory_.room_to_lend()) return false;
  lent_ += bytes;
  divide_memory();
  make_room();
  return true;
}

void JobLoader::take_back(uint64_t bytes) {
  lent_ -= bytes;
  divide_memory();
  memory_.lend_to_pages();
}

void JobLoader::review() {
  divide_memory();
  make_room();
  load_next();
  renew_routes();
}

void JobLoader::divide_memory() {
  SceneMemory::Demand demand{.bytes = lent_};
  for (const auto& [number, job] : jobs_) {
    const auto scene = scenes_.find(job.plan.scene());
    if (scene == scenes_.end()) continue;
    demand.bytes += job.loaded.frame ? job.frame_bytes : job.plan.frame_bytes();
    if (demand.scenes.insert(scene->first).second) demand.bytes += scene->second.index.bytes();
  }
  memory_.divide(std::move(demand));
}

// Replicas are evicted first, because that may save an idle scene from being dropped whole.
void JobLoader::make_room() {
  handlers_.trim_replicas();
  if (memory_.drop_least_useful()) reclaim_memory();
}

void JobLoader::reclaim_memory() {
  handlers_.on_unload();
  context_.runtime.run_in(Runtime::Pool::kCompute, give_back_free_memory,
                          [this] { memory_.lend_to_pages(); });
}

// One at a time, since each takes more memory while it is made ready than afterwards.
void JobLoader::load_next() {
  for (const uint32_t number : context_.cluster.lineup) {
    if (!is_planned(number)) continue;
    const Job& job = jobs_.at(number);
    const auto scene = scenes_.find(job.plan.scene());
    if (loading_ || scene == scenes_.end() || job.loaded.frame || !job.failure.empty()) continue;
    loading_ = true;
    if (const std::shared_ptr<LoadedScene> in_memory = loaded(scene->first)) {
      load_frame(job.plan, in_memory);
    } else {
      load_scene(job.plan.job(), scene->second.index);
    }
  }
}

ReplicaCache::Size JobLoader::room_for_replicas(const LoadedScene& scene) const {
  const auto planned = scenes_.find(scene.index->id().hex());
  const uint64_t allowed = planned != scenes_.end() ? planned->second.replica_bytes : 0;
  if (allowed == 0) return {};
  const ReplicaCache::Size room = memory_.room_for_replicas(scene);
  return {min(allowed, room.copied), room.resident};
}

std::shared_ptr<const std::vector<WorkerNumber>> JobLoader::servers(
    const LoadedScene& scene) const {
  const auto planned = scenes_.find(scene.index->id().hex());
  const bool traced =
      planned != scenes_.end() && planned->second.servers->size() == scene.index->regions().size();
  return traced ? planned->second.servers : nullptr;
}

void JobLoader::set_replicas(LoadedScene& scene, const ReplicaCache& replica_cache,
                             const Detours& detours) {
  scene.detours = detours;
  scene.replicas = replica_cache.replicas();
  scene.replica_bytes = replica_cache.size().copied;
  scene.regions.charge_for(replica_cache.native_companions());
  scene.routes.reset();
  divide_memory();
  renew_routes();
}

void JobLoader::renew_routes() {
  for (auto& [number, job] : jobs_) {
    LoadedJob& loaded = job.loaded;
    if (const auto planned = scenes_.find(job.plan.scene()); planned != scenes_.end())
      loaded.servers = planned->second.servers;
    if (!loaded.scene || loaded.servers->size() != loaded.scene->index->regions().size()) continue;
    LoadedScene& scene = *loaded.scene;
    if (!scene.routes) {
      Routes routes{*loaded.servers, decltype(Routes::replicas)(loaded.servers->size())};
      for (const auto& [region, deputy] : scene.detours) {
        const bool is_up = context_.cluster.address_of(deputy) != nullptr;
        if (is_up && routes.workers[region] != context_.cluster.number)
          routes.workers[region] = deputy;
      }
      for (const auto& [region, replica] : scene.replicas) {
        if (!replica) continue;
        routes.workers[region] = context_.cluster.number;
        routes.replicas[region] = replica;
      }
      scene.routes = std::make_shared<Routes>(std::move(routes));
    }
    loaded.routes = scene.routes;
  }
}

const LoadedJob* JobLoader::ready(uint32_t job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end() || !found->second.failure.empty()) return nullptr;
  const LoadedJob& loaded = found->second.loaded;
  return loaded.frame && loaded.servers->size() == loaded.frame->scene->regions().size() ? &loaded
                                                                                         : nullptr;
}

bool JobLoader::is_preparing() const {
  const auto is_ready = [&](const auto& entry) { return ready(entry.first) != nullptr; };
  return !jobs_.empty() && std::ranges::none_of(jobs_, is_ready);
}

std::vector<uint32_t> JobLoader::lineup() const {
  std::vector<uint32_t> jobs = context_.cluster.lineup;
  std::erase_if(jobs, [&](uint32_t job) { return ready(job) == nullptr; });
  return jobs;
}

std::optional<uint32_t> JobLoader::first_job_of(const LoadedScene& scene) const {
  for (const uint32_t job : lineup()) {
    if (ready(job)->scene.get() == &scene) return job;
  }
  return std::nullopt;
}

std::vector<JobId> JobLoader::planned() const {
  std::vector<JobId> jobs;
  jobs.reserve(jobs_.size());
  for (const auto& entry : jobs_) jobs.push_back(entry.second.plan.job());
  return jobs;
}

void JobLoader::fail(JobId job, const std::string& reason) {
  if (Job* found = find(job)) {
    context_.runtime.warn("job {} cannot be rendered: {}", LogField("job", job_number(job)),
                          reason);
    found->failure = reason;
    handlers_.on_change(job);
  }
}

void JobLoader::describe(JobId job, pb::JobReport& report) const {
  if (const auto found = jobs_.find(job_number(job)); found != jobs_.end()) {
    report.set_waiting_for(found->second.waiting_for);
    report.set_failure(found->second.failure);
  }
}

JobLoader::Job* JobLoader::find(JobId job) {
  const auto found = jobs_.find(job_number(job));
  return found != jobs_.end() && found->second.plan.job() == job ? &found->second : nullptr;
}

void JobLoader::load_blobs(JobId job, std::vector<pb::BlobRef> wanted,
                           const std::shared_ptr<Blobs>& loaded,
                           const std::function<void()>& then) {
  if (wanted.empty()) return then();
  const pb::BlobRef blob = wanted.back();
  wanted.pop_back();
  blob_sync_.load(blob, [this, job, wanted, loaded, then, blob](Result<Bytes> result) {
    // The wait for one blob does not end when another loads.
    if (Job* found = find(job);
        found != nullptr && (found->waiting_for == blob.id()) == result.value.has_value()) {
      if (!result.value)
        context_.runtime.warn("job {} is waiting: {}", LogField("job", job_number(job)),
                              result.error);
      found->waiting_for = result.value ? "" : blob.id();
      handlers_.on_change(job);
    }
    if (!result.value) {
      return context_.runtime.after(500ms, [this] {
        loading_ = false;
        review();
      });
    }
    (*loaded)[blob_id(blob)] = std::move(*result.value);
    load_blobs(job, wanted, loaded, then);
  });
}

void JobLoader::load_scene(JobId job, const pb::BlobRef& index) {
  const auto blobs = std::make_shared<Blobs>();
  load_blobs(job, {index}, blobs, [this, job, blobs] {
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [blobs, &memory = memory_] {
          const ScopedActivity doing(Activity::kLoading);
          give_back_free_memory();  // Of regions that made way, which pages could not use.
          auto& [id, bytes] = *blobs->begin();
          return memory.load(std::make_shared<SceneIndex>(std::move(bytes), "scene " + id.hex()));
        },
        [this, job](const Result<std::shared_ptr<LoadedScene>>& result) {
          loading_ = false;
          result.value ? memory_.add(*result.value) : fail(job, result.error);
          memory_.lend_to_pages();
          review();
        });
  });
}

void JobLoader::load_frame(const pb::JobPlan& plan, const std::shared_ptr<LoadedScene>& scene) {
  std::vector<pb::BlobRef> wanted(plan.images().begin(), plan.images().end());
  wanted.push_back(plan.shot());
  const auto blobs = std::make_shared<Blobs>();
  const auto build = [blobs, index = scene->index, json = blob_id(plan.shot()),
                      samples = plan.samples()] {
    const ScopedActivity doing(Activity::kLoading);
    Shot shot = parse_shot(text_of(blobs->at(json)), "the shot");
    shot.samples = clamp(samples, shot.samples, kMaxSamples);
    return std::make_shared<const Frame>(index, std::move(shot), [&](const BlobId& id) {
      if (!blobs->contains(id))
        throw BadInput("the shot's image {} did not come with it", id.hex());
      return blobs->at(id);
    });
  };
  const auto finish = [this, id = plan.job(),
                       scene](const Result<std::shared_ptr<const Frame>>& result) {
    loading_ = false;
    if (Job* job = find(id); job != nullptr && result.value && loaded(job->plan.scene()) == scene) {
      job->loaded.scene = scene;
      job->loaded.frame = *result.value;
      job->frame_bytes = job->loaded.frame->lights.resident_bytes() +
                         job->loaded.frame->shot.lights.size() * sizeof(Light);
    } else if (!result.value) {
      fail(id, result.error);
    }
    review();
    handlers_.on_change(id);
  };
  load_blobs(plan.job(), wanted, blobs, [this, build, finish] {
    context_.runtime.offload(Runtime::Pool::kCompute, build, finish);
  });
}

}  // namespace ferry
