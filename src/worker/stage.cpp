#include "worker/stage.h"

#include "base/activity.h"
#include "base/resources.h"
#include "shading/shot_json.h"

namespace ferry {

// Pages borrow most of the memory that the rest of the scene has not needed. They never get back
// what it has once used, because the allocator may keep that.
LoadedScene::LoadedScene(std::shared_ptr<const SceneIndex> scene, const BlobStore& blobs,
                         const MemoryBudget& budget)
    : index(std::move(scene)),
      regions(*index, blobs, 0,
              [this, own = budget.pages](uint64_t spare) { pages.shrink_to(own + spare / 4 * 3); }),
      pages(budget.pages + budget.scene / 4 * 3) {}

Stage::Stage(WorkerContext& context, Librarian& librarian, std::function<void(JobId)> on_change)
    : context_(context), librarian_(librarian), on_change_(std::move(on_change)) {}

void Stage::apply(const pb::ScenePlan& plan) {
  scenes_[plan.index().id()] = {
      plan.index(),
      std::make_shared<std::vector<WorkerNumber>>(plan.servers().begin(), plan.servers().end()),
      plan.replica_bytes()};
  if (loaded_) loaded_->routes.reset();
}

void Stage::apply(const pb::JobPlan& plan) {
  if (!plan.tracing()) return forget_job(plan.job());
  if (find(plan.job()) != nullptr) return;
  Job& job = jobs_[job_number(plan.job())] = {plan, {plan.job()}};
  job.plan.clear_tiles();
}

void Stage::forget_job(JobId job) {
  if (find(job) != nullptr) jobs_.erase(job_number(job));
}

void Stage::forget_scene(const std::string& scene) {
  scenes_.erase(scene);
  if (loaded_ && loaded_->index->id().hex() == scene) unload();
}

void Stage::unload() {
  if (jobs_.empty()) loaded_.reset();
}

void Stage::review() {
  uint64_t taken = loaded_ ? loaded_->index->blob().size() : 0;
  for (auto& [number, job] : jobs_) {
    const auto scene = scenes_.find(job.plan.scene());
    if (scene == scenes_.end()) continue;
    job.staged.servers = scene->second.servers;
    taken += job.staged.frame ? job.frame_bytes : job.plan.frame_bytes();
    if (job.staged.frame || loading_ || !job.failure.empty()) continue;
    loading_ = true;
    if (loaded_ && loaded_->index->id().hex() == job.plan.scene()) {
      load_frame(job.plan);
    } else {
      loaded_.reset();
      load_scene(job.plan.job(), scene->second.index);
    }
  }
  if (!loaded_) return;
  const uint64_t room = context_.budget.scene - min(context_.budget.scene, taken);
  const auto scene = scenes_.find(loaded_->index->id().hex());
  const uint64_t allowed = scene != scenes_.end() ? scene->second.replica_bytes : 0;
  // The prototypes and masks that replicas share with its own regions need room too.
  room_for_replicas_ = {allowed, allowed == 0 ? 0 : room / 2};
  loaded_->regions.set_budget(room - min(room, loaded_->replica_bytes));
  renew_routes();
}

std::shared_ptr<const std::vector<WorkerNumber>> Stage::servers() const {
  const auto scene = scenes_.find(loaded_->index->id().hex());
  const bool traced =
      scene != scenes_.end() && scene->second.servers->size() == loaded_->index->regions().size();
  return traced ? scene->second.servers : nullptr;
}

void Stage::set_replicas(const ReplicaShelf& shelf, const Detours& detours) {
  loaded_->detours = detours;
  loaded_->replicas = shelf.replicas();
  loaded_->replica_bytes = shelf.size().resident;
  loaded_->routes.reset();
  review();
}

void Stage::renew_routes() {
  for (auto& [number, job] : jobs_) {
    StagedJob& staged = job.staged;
    if (staged.scene != loaded_ || staged.servers->size() != loaded_->index->regions().size())
      continue;
    if (!loaded_->routes) {
      Routes routes{*staged.servers, decltype(Routes::replicas)(staged.servers->size())};
      for (const auto& [region, deputy] : loaded_->detours) {
        if (routes.workers[region] != context_.standing.number) routes.workers[region] = deputy;
      }
      for (const auto& [region, replica] : loaded_->replicas) {
        if (!replica) continue;
        routes.workers[region] = context_.standing.number;
        routes.replicas[region] = replica;
      }
      loaded_->routes = std::make_shared<Routes>(std::move(routes));
    }
    staged.routes = loaded_->routes;
  }
}

const StagedJob* Stage::ready(uint32_t job) const {
  const auto found = jobs_.find(job);
  if (found == jobs_.end() || !found->second.failure.empty()) return nullptr;
  const StagedJob& staged = found->second.staged;
  return staged.frame && staged.servers->size() == staged.frame->scene->regions().size() ? &staged
                                                                                         : nullptr;
}

bool Stage::is_preparing() const {
  const auto is_ready = [&](const auto& entry) { return ready(entry.first) != nullptr; };
  return !jobs_.empty() && std::ranges::none_of(jobs_, is_ready);
}

std::vector<JobId> Stage::planned() const {
  std::vector<JobId> jobs;
  jobs.reserve(jobs_.size());
  for (const auto& entry : jobs_) jobs.push_back(entry.second.plan.job());
  return jobs;
}

void Stage::fail(JobId job, const std::string& reason) {
  if (Job* found = find(job)) {
    context_.runtime.warn("job {} cannot be rendered: {}", LogField("job", job_number(job)),
                          reason);
    found->failure = reason;
    on_change_(job);
  }
}

void Stage::describe(JobId job, pb::JobReport& report) const {
  if (const auto found = jobs_.find(job_number(job)); found != jobs_.end()) {
    report.set_waiting_for(found->second.waiting_for);
    report.set_failure(found->second.failure);
  }
}

Stage::Job* Stage::find(JobId job) {
  const auto found = jobs_.find(job_number(job));
  return found != jobs_.end() && found->second.plan.job() == job ? &found->second : nullptr;
}

void Stage::load_blobs(JobId job, std::vector<pb::BlobRef> wanted,
                       const std::shared_ptr<Blobs>& loaded, const std::function<void()>& then) {
  if (wanted.empty()) return then();
  const pb::BlobRef blob = wanted.back();
  wanted.pop_back();
  librarian_.load(blob, [this, job, wanted, loaded, then, blob](Result<Bytes> result) {
    // The wait for one blob does not end when another loads.
    if (Job* found = find(job);
        found != nullptr && (found->waiting_for == blob.id()) == result.value.has_value()) {
      if (!result.value)
        context_.runtime.warn("job {} is waiting: {}", LogField("job", job_number(job)),
                              result.error);
      found->waiting_for = result.value ? "" : blob.id();
      on_change_(job);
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

void Stage::load_scene(JobId job, const pb::BlobRef& index) {
  const auto blobs = std::make_shared<Blobs>();
  load_blobs(job, {index}, blobs, [this, job, blobs] {
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [blobs, &store = context_.blobs, budget = context_.budget] {
          const Doing doing(Activity::kLoading);
          give_back_free_memory();  // The last scene's, which pages could not use.
          auto& [id, bytes] = *blobs->begin();
          return std::make_shared<LoadedScene>(
              std::make_shared<SceneIndex>(std::move(bytes), "scene " + id.hex()), store, budget);
        },
        [this, job](const Result<std::shared_ptr<LoadedScene>>& result) {
          loading_ = false;
          loaded_ = result.value.value_or(nullptr);
          if (!result.value) fail(job, result.error);
          review();
        });
  });
}

void Stage::load_frame(const pb::JobPlan& plan) {
  std::vector<pb::BlobRef> wanted(plan.images().begin(), plan.images().end());
  wanted.push_back(plan.shot());
  const auto blobs = std::make_shared<Blobs>();
  const auto build = [blobs, index = loaded_->index, shot = blob_id(plan.shot())] {
    const Doing doing(Activity::kLoading);
    return std::make_shared<const Frame>(
        index, parse_shot(text_of(blobs->at(shot)), "the shot"), [&](const BlobId& id) {
          if (!blobs->contains(id))
            throw BadInput("the shot's image {} did not come with it", id.hex());
          return blobs->at(id);
        });
  };
  const auto finish = [this, id = plan.job(),
                       scene = loaded_](const Result<std::shared_ptr<const Frame>>& result) {
    loading_ = false;
    if (Job* job = find(id); job != nullptr && result.value) {
      job->staged.scene = scene;
      job->staged.frame = *result.value;
      job->frame_bytes = job->staged.frame->lights.resident_bytes() +
                         job->staged.frame->shot.lights.size() * sizeof(Light);
    } else if (!result.value) {
      fail(id, result.error);
    }
    review();
    on_change_(id);
  };
  load_blobs(plan.job(), wanted, blobs, [this, build, finish] {
    context_.runtime.offload(Runtime::Pool::kCompute, build, finish);
  });
}

}  // namespace ferry
