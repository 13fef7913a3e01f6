#include "worker/jobs/job_loader.h"

#include "base/sampling/sampler.h"
#include "base/system/activity.h"
#include "base/system/resources.h"
#include "protocol/stages.h"
#include "protocol/view.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

constexpr Duration kPauseAfterFailedFetch = 500ms;
// Building a frame of this size takes about as long as a turn of a compute thread.
constexpr uint64_t kLargeFrameBytes = 4 * kMegabyte;

std::vector<pb::BlobRef> blobs_of(const pb::JobPlan& plan) {
  std::vector<pb::BlobRef> blobs(plan.images().begin(), plan.images().end());
  blobs.push_back(plan.shot());
  if (plan.has_light_cache()) blobs.push_back(plan.light_cache());
  return blobs;
}

// The shot that this stage of its job traces.
Shot shot_of_stage(const pb::JobPlan& plan, Shot shot) {
  shot.samples = clamp(plan.samples(), shot.samples, kMaxSamples);
  if (is_a_frame(job_number(plan.job()))) return shot;
  if (is_a_training(job_number(plan.job()))) {
    // The text may be that of a draft which the job refines.
    shot.light_cache_paths = clamp(plan.training_paths(), kLeastTrainingPaths, kMaxTrainingPaths);
    if (!uses_light_cache(shot)) throw BadInput("the shot has no light cache to train");
    return training_shot(std::move(shot));
  }
  const uint32_t width = clamp(plan.pilot_width(), 1U, shot.width);
  const uint32_t height = clamp(plan.pilot_height(), 1U, shot.height);
  return pilot_shot(std::move(shot), width, height);
}

}  // namespace

JobLoader::JobLoader(const WorkerContext& context, BlobFetcher& fetcher,
                     const PlannedScenes& scenes, SceneMemory& memory, MemoryBroker& broker,
                     std::function<void(JobId)> on_change)
    : context_(context),
      fetcher_(fetcher),
      scenes_(scenes),
      memory_(memory),
      broker_(broker),
      on_change_(std::move(on_change)) {
  broker_.call_when_short([this] {
    if (let_go_of_held_jobs(true)) broker_.set_job_demand(memory_demand());
  });
}

void JobLoader::apply(const pb::JobPlan& plan) {
  if (const Job* job = find(plan.job())) {
    for (const pb::BlobRef& blob : plan.endangered()) save(*job, blob_id(blob));
  }
  if (!plan.tracing()) return stop(plan.job());
  // The leader may move a job to another scene with the same body, and it is then loaded anew.
  if (Job* job = find(plan.job()); job != nullptr && job->plan.scene() == plan.scene()) {
    job->is_held = false;
    return;
  }
  // A malformed id is refused here, since a later review would have nobody to throw to.
  for (const pb::BlobRef& blob : blobs_of(plan)) blob_id(blob);
  Job& job = jobs_[job_number(plan.job())] = {plan, {plan.job()}};
  job.plan.clear_tiles();
  job.plan.clear_shot_text();
  const ByteView text = bytes_of(plan.shot_text());
  const auto last = handed_on_.find(owner_of(job_number(plan.job())));
  if (last != handed_on_.end() && last->second.plan.shot().id() == plan.shot().id() &&
      last->second.plan.scene() == plan.scene()) {
    job.common = last->second.common;
    job.blobs = last->second.blobs;
  } else if (const BlobId id = BlobId::of(text); id.hex() == plan.shot().id()) {
    job.blobs[id] = std::make_shared<const Bytes>(text.begin(), text.end());
    fetcher_.note_loaded(id, job.blobs[id]);
  }
}

// A stage before the frame mostly stops because it has ended.
void JobLoader::stop(JobId id) {
  Job* job = find(id);
  if (job == nullptr) return;
  if (job->common) handed_on_[owner_of(job_number(id))] = *job;
  job->is_held = is_a_frame(job_number(id)) && ready_by_id(id) != nullptr;
  if (!job->is_held) forget_job(id);
}

// The parts that have its rays and pieces are told later, since the caller may be one of them.
bool JobLoader::let_go_of_held_jobs(bool of_all) {
  return 0 < std::erase_if(jobs_, [&](const auto& entry) {
           const Job& job = entry.second;
           if (!job.is_held || (!of_all && scenes_.find(job.plan.scene()) != nullptr)) return false;
           context_.runtime.after({}, [this, id = job.plan.job()] { on_change_(id); });
           return true;
         });
}

// The leader hears of the new copy as of any other, and has those that are surplus deleted.
void JobLoader::save(const Job& job, const BlobId& id) {
  const auto blob = job.blobs.find(id);
  if (blob == job.blobs.end() || context_.cluster.is_drained()) return;
  fetcher_.store(blob_ref(id, blob->second->size()), {}, [this](const std::string& error) {
    if (!error.empty()) context_.runtime.warn("cannot save a last copy: {}", error);
  });
}

void JobLoader::forget_job(JobId job) {
  if (find(job) != nullptr) jobs_.erase(job_number(job));
}

void JobLoader::review() {
  handed_on_.clear();
  let_go_of_held_jobs(!planned().empty());
  find_room();
  broker_.set_job_demand(memory_demand());
  load_jobs();
  for (auto& [number, job] : jobs_) {
    if (const auto* scene = scenes_.find(job.plan.scene())) {
      job.loaded.servers = job.is_held ? scene->last_servers : scene->servers;
      job.loaded.suppliers = scene->suppliers;
    }
  }
}

// A loaded index takes up to twice the size of its blob.
void JobLoader::expect(const std::string& id) {
  const PlannedScenes::Scene* scene = scenes_.find(id);
  if (scene == nullptr || !planned().empty() || memory_.find(id) || !memory_.is_half_empty())
    return;
  if (scene->is_too_large || scene->index.bytes() > context_.budget.scene / 8) return;
  if (context_.blobs.has(blob_id(scene->index)) && !context_.cluster.is_drained())
    load_scene(scene->index);
}

// The leader traces only what fits the smallest worker that was up at the time, and this one may
// have come later. A job keeps the room that it has been given.
void JobLoader::find_room() {
  uint64_t taken = 0;
  for (const auto& [number, job] : jobs_) taken += job.has_room ? job.plan.frame_bytes() : 0;
  for (auto& [number, job] : jobs_) {
    const PlannedScenes::Scene* scene = scenes_.find(job.plan.scene());
    if (job.has_room || taken + job.plan.frame_bytes() > context_.budget.frames ||
        (scene != nullptr && (scene->is_too_large || scene->index.bytes() > context_.budget.scene)))
      continue;
    job.has_room = true;
    taken += job.plan.frame_bytes();
  }
}

bool JobLoader::has_room_for(uint32_t job) const {
  const auto found = jobs_.find(job);
  return found != jobs_.end() && found->second.has_room;
}

SceneMemory::Demand JobLoader::memory_demand() const {
  SceneMemory::Demand demand{.bytes = fetcher_.cached_bytes()};
  for (const auto& [number, job] : jobs_) {
    const PlannedScenes::Scene* scene = scenes_.find(job.plan.scene());
    if (scene == nullptr || !job.has_room) continue;
    demand.bytes += job.loaded.frame ? job.frame_bytes : job.plan.frame_bytes();
    if (!demand.scenes.insert(job.plan.scene()).second) continue;
    const std::shared_ptr<LoadedScene> in_memory = memory_.find(job.plan.scene());
    demand.bytes += in_memory ? bytes_when_empty(*in_memory->index) : scene->index.bytes();
  }
  return demand;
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

bool JobLoader::is_first_of_its_scene(const LoadedJob& job) const {
  std::vector<uint32_t> jobs = lineup();
  std::erase_if(jobs, [&](uint32_t number) { return ready(number)->scene != job.scene; });
  if (jobs.empty()) return false;
  const auto is_brief = [&](uint32_t number) {
    return std::ranges::count(context_.cluster.brief_jobs, number) > 0;
  };
  return std::ranges::min(jobs, {}, is_brief) == job_number(job.id);
}

std::vector<JobId> JobLoader::planned() const {
  std::vector<JobId> jobs;
  jobs.reserve(jobs_.size());
  for (const auto& [number, job] : jobs_) {
    if (!job.is_held) jobs.push_back(job.plan.job());
  }
  return jobs;
}

void JobLoader::fail(JobId job, const std::string& reason) {
  if (Job* found = find(job)) {
    context_.runtime.warn("job {} cannot be rendered: {}",
                          LogField("job", owner_of(job_number(job))), reason);
    found->failure = reason;
    on_change_(job);
  }
}

void JobLoader::refuse(JobId job, const std::string& reason) {
  if (Job* found = find(job)) found->is_bad_input = true;
  fail(job, reason);
}

void JobLoader::describe(JobId job, pb::JobReport& report) const {
  if (const auto found = jobs_.find(job_number(job)); found != jobs_.end()) {
    report.set_waiting_for(found->second.waiting_for);
    report.set_failure(found->second.failure);
    report.set_bad_input(found->second.is_bad_input);
    report.set_lacks_room(!found->second.has_room);
    if (ready(job_number(job)) == nullptr) {
      report.set_trouble(report.lacks_room() ? "there is too little memory for its shot or scene"
                                             : "its scene or shot has not been loaded");
    }
  }
}

JobLoader::Job* JobLoader::find(JobId job) {
  const auto found = jobs_.find(job_number(job));
  return found != jobs_.end() && found->second.plan.job() == job ? &found->second : nullptr;
}

// `review` has already reserved the memory that these jobs take once they are loaded.
void JobLoader::load_jobs() {
  for (const uint32_t number : context_.cluster.lineup) {
    if (!has_room_for(number)) continue;
    Job& job = jobs_.at(number);
    const PlannedScenes::Scene* scene = scenes_.find(job.plan.scene());
    if (scene == nullptr || job.loaded.frame || job.is_building || !job.failure.empty()) continue;
    const std::shared_ptr<LoadedScene> in_memory = memory_.find(job.plan.scene());
    if (job.common && (!in_memory || job.common->core->scene != in_memory->index))
      job.common.reset();
    const bool has_blobs = fetch_blobs(job);
    if (!in_memory) load_scene(scene->index);
    if (in_memory && has_blobs && share_with_pilot(job, *in_memory)) build_frame(job, in_memory);
  }
}

// A stage that is traced beside its pilot takes over what that has built. Returns false while it
// must wait for that.
bool JobLoader::share_with_pilot(Job& job, const LoadedScene& scene) const {
  const auto found = jobs_.find(pilot_number(owner_of(job_number(job.plan.job()))));
  if (job.common || found == jobs_.end()) return true;
  const Job& pilot = found->second;
  if (pilot.common && pilot.common->core->scene == scene.index &&
      pilot.plan.shot().id() == job.plan.shot().id())
    job.common = pilot.common;
  return !pilot.is_building;
}

bool JobLoader::fetch_blobs(Job& job) {
  bool has_all = true;
  for (const pb::BlobRef& blob : blobs_of(job.plan)) {
    const bool is_the_cache = blob.id() == job.plan.light_cache().id();
    if (job.blobs.contains(blob_id(blob)) || (job.common && !is_the_cache)) continue;
    has_all = false;
    if (!job.requested.insert(blob_id(blob)).second) continue;
    BlobFetcher::Sources holders;
    // The leader may not know yet that the maker has it. If that fails, the leader is asked.
    if (is_the_cache && job.plan.has_light_cache_maker()) {
      if (const Address* maker = context_.cluster.address_of(job.plan.light_cache_maker()))
        holders.push_back(*maker);
      job.plan.clear_light_cache_maker();
    }
    const auto take = [this, id = job.plan.job(), blob](const Result<BlobFetcher::Blob>& result) {
      Job* found = find(id);
      if (found == nullptr || found->loaded.frame) return;
      note_fetch(*found, blob, result.error);
      if (result.value) {
        found->blobs[blob_id(blob)] = *result.value;
        return review();
      }
      context_.runtime.after(kPauseAfterFailedFetch, [this, id, blob] {
        if (Job* waiting = find(id)) waiting->requested.erase(blob_id(blob));
        review();
      });
    };
    fetcher_.load(blob, take, holders);
  }
  return has_all;
}

// The job's report names the first blob that could not be fetched, until that blob arrives.
void JobLoader::note_fetch(Job& job, const pb::BlobRef& blob, const std::string& error) {
  if (error.empty() && job.waiting_for == blob.id()) {
    job.waiting_for.clear();
  } else if (!error.empty() && job.waiting_for.empty()) {
    context_.runtime.warn("job {} is waiting: {}",
                          LogField("job", owner_of(job_number(job.plan.job()))), error);
    job.waiting_for = blob.id();
  } else {
    return;
  }
  on_change_(job.plan.job());
}

// A worker keeps the index on its disk if that has room. If not, it is fetched into memory.
void JobLoader::load_scene(const pb::BlobRef& index) {
  if (!loading_scenes_.insert(index.id()).second) return;
  const auto open = [this, index](const Result<BlobFetcher::Blob>& fetched) {
    if (!fetched.value) return end_scene_load(index, fetched.error);
    open_scene(index, [bytes = *fetched.value] { return *bytes; });
  };
  const auto read = [this, index, open](const std::string& error) {
    if (!error.empty()) return fetcher_.load(index, open);
    open_scene(index, [&blobs = context_.blobs, id = blob_id(index)] { return blobs.read(id); });
  };
  fetcher_.store(index, {}, read, kDiskReserveOfJobs);
}

void JobLoader::open_scene(const pb::BlobRef& index, std::function<Bytes()> read) {
  const auto add = [this, index](const Result<std::shared_ptr<LoadedScene>>& result) {
    if (result.value) memory_.add(*result.value);
    for (const JobId job : planned()) {
      if (!result.value && find(job)->plan.scene() == index.id()) fail(job, result.error);
    }
    memory_.lend_to_pages();
    end_scene_load(index, "");
  };
  const auto parse = [this, index, add](Result<Bytes> result) {
    if (!result.value) return end_scene_load(index, result.error);
    context_.runtime.offload(
        Runtime::Pool::kCompute,
        [bytes = std::make_shared<Bytes>(std::move(*result.value)), name = "scene " + index.id(),
         &memory = memory_] {
          const ScopedActivity doing(Activity::kLoading);
          give_back_free_memory();  // Return the memory of evicted regions to the system.
          return memory.load(std::make_shared<SceneIndex>(std::move(*bytes), name));
        },
        add);
  };
  context_.runtime.offload(Runtime::Pool::kDisk, std::move(read), parse);
}

void JobLoader::end_scene_load(const pb::BlobRef& index, const std::string& fetch_error) {
  for (auto& [number, job] : jobs_) {
    if (job.plan.scene() == index.id()) note_fetch(job, index, fetch_error);
  }
  const Duration pause = fetch_error.empty() ? Duration{} : kPauseAfterFailedFetch;
  context_.runtime.after(pause, [this, id = index.id()] {
    loading_scenes_.erase(id);
    review();
  });
}

// A large frame is built on a disk thread, so that other jobs go on tracing. There are few disk
// threads, so only one large frame is built at a time.
void JobLoader::build_frame(Job& job, const std::shared_ptr<LoadedScene>& scene) {
  const bool is_large =
      (job.common ? job.plan.shot().bytes() : job.plan.frame_bytes()) >= kLargeFrameBytes;
  if (is_large && is_building_large_frame_) return;
  is_building_large_frame_ |= is_large;
  job.is_building = true;
  // The inner error is the shot's own fault. The outer is not: memory may have run out.
  struct Made {
    std::shared_ptr<const Frame> frame;
    ViewKey view;
    std::shared_ptr<const Common> common;
  };
  using Built = Result<Made>;
  const auto build = [blobs = job.blobs, index = scene->index, plan = job.plan,
                      given = job.common]() -> Built {
    const ScopedActivity doing(Activity::kLoading);
    const auto load = [&](const BlobId& id) {
      if (!blobs.contains(id)) throw Failure("the shot's image {} did not come with it", id.hex());
      return *blobs.at(id);
    };
    try {
      Shot whole =
          given ? given->shot : parse_shot(text_of(*blobs.at(blob_id(plan.shot()))), "the shot");
      const auto core = given ? given->core : std::make_shared<const FrameCore>(index, whole, load);
      std::shared_ptr<const Common> common;
      if (!is_a_frame(job_number(plan.job())))
        common = given ? given : std::make_shared<const Common>(Common{whole, core});
      Shot shot = shot_of_stage(plan, std::move(whole));
      // A view's key takes a pass over every light, and an earlier stage keeps no hits under it.
      const ViewKey view =
          common ? ViewKey{0, plan.job()} : view_key(plan.artist(), index->id(), shot);
      const BlobFetcher::Blob cache =
          plan.has_light_cache() ? blobs.at(blob_id(plan.light_cache())) : nullptr;
      return {Made{std::make_shared<const Frame>(core, std::move(shot), cache), view, common}};
    } catch (const BadInput& error) {
      return {.error = error.what()};
    }
  };
  const auto finish = [this, id = job.plan.job(), scene, is_large](const Result<Built>& outcome) {
    if (is_large) is_building_large_frame_ = false;
    const Built result = outcome.value.value_or(Built{});
    if (!outcome.value) {
      fail(id, outcome.error);
    } else if (!result.value) {
      refuse(id, result.error);
    }
    if (Job* found = find(id)) {
      found->is_building = false;
      if (result.value && memory_.find(found->plan.scene()) == scene) {
        found->loaded.scene = scene;
        found->loaded.view = result.value->view;
        found->common = result.value->common;
        const Shot& shot = result.value->frame->shot;
        const size_t workers = max<size_t>(context_.cluster.live_workers.size(), 1);
        // An earlier stage's hits would take the room of those of its artist's frames.
        if (is_a_frame(job_number(id))) {
          found->loaded.casts =
              memory_.views().open(found->plan.artist(), result.value->view,
                                   {view_of(shot), shot.window().area() * shot.samples / workers});
        }
        keep_frame(*found, result.value->frame);
      }
    }
    review();
    on_change_(id);
  };
  context_.runtime.offload(is_large ? Runtime::Pool::kDisk : Runtime::Pool::kCompute, build,
                           finish);
}

void JobLoader::keep_frame(Job& job, std::shared_ptr<const Frame> frame) {
  job.frame_bytes = frame->lights.resident_bytes() + MemoryBudget::shot_bytes(frame->shot) +
                    MemoryBudget::film_bytes(frame->shot, frame->film);
  if (job.common) job.frame_bytes += MemoryBudget::shot_bytes(job.common->shot);
  job.loaded.frame = std::move(frame);
  // The frame reads its light cache in place, so that blob is in memory in any case.
  const auto is_the_cache = [&](const BlobId& id) {
    return id.hex() == job.plan.light_cache().id();
  };
  std::erase_if(job.blobs, [&](const auto& entry) {
    return context_.blobs.has(entry.first) && !is_the_cache(entry.first);
  });
  for (const auto& [id, bytes] : job.blobs) {
    job.frame_bytes += bytes->size();
    // The next job is likely to have other lights under the same sky.
    if (id != blob_id(job.plan.shot()) && !is_the_cache(id)) fetcher_.cache(bytes);
  }
}

}  // namespace ferry
