#include "simulator/crunch.h"

#include "coordinator/scenes/push_plan.h"
#include "shading/shot/shot_json.h"
#include "simulator/hoarder.h"
#include "simulator/promises/promise.h"

namespace ferry::simulator {
namespace {

constexpr int kRounds = 3;
constexpr int kFramesARound = 14;
constexpr uint32_t kMostRows = 4;
// Any two disks have room for the scene and the largest frame.
constexpr uint64_t kLeastRoom = 14 * kMegabyte;
constexpr Duration kNotice = 25s;
constexpr Duration kTimeToRepairACrunch = 180s;
// A job may have to wait for the image before it to expire.
constexpr Duration kTimeForAJob = 180s;

}  // namespace

const ToyScene& Crunch::scene() {
  static const ToyScene crates = bake_crates("crates", 60, 2 * kKilobyte, 16, 224);
  return crates;
}

pb::ApiRequest Crunch::frame(const std::string& key, const std::string& artist, uint32_t rows) {
  Shot shot{.width = 4 * kTileSide, .height = rows * kTileSide, .samples = 2, .bounces = 0};
  shot.camera.position = {0, 1000, 0};
  shot.camera.look_at = {1000, 2000, 0};
  shot.aovs.light_groups = true;
  for (const char* group : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    shot.lights.push_back({group, EnvironmentLight{}});
    shot.lights.back().group = group;
  }
  pb::ApiRequest request;
  pb::SubmitRequest& submit = *request.mutable_submit();
  submit.set_request_key(key);
  submit.set_artist(artist);
  submit.set_scene(scene().index->id().hex());
  submit.set_shot(shot_to_json(shot));
  return request;
}

void Crunch::play() {
  shrink_disks();
  for (int round = 0; round < kRounds; ++round) {
    // The workers are slow meanwhile, so that the queue is still there when the blow falls.
    set_pace(300ms);
    queue_frames();
    strike();
    set_pace(scenario_.compute_time);
    pass(15s);
    resume_all();
    await_repairs();
  }
  finish();
  squeeze();
  finish();
}

void Crunch::await(Duration limit, const std::function<std::string()>& awaited) {
  await_(limit, [&] {
    for (const Machine* worker : workers()) {
      if (worker->disk.free_bytes() < kDiskReserveOfJobs / 2)
        throw Violation("the disk of {} has been filled", worker->name);
    }
    for (const pb::JobInfo& job : status_.jobs()) {
      if (job.state() == pb::JobInfo::FAILED)
        throw Violation("job {} was dropped: {}", job.job(), job.reason());
    }
    return awaited();
  });
}

void Crunch::await_repairs() {
  await(kTimeToRepairACrunch, [this]() -> std::string {
    const pb::SceneInfo& held = status_.scenes(0);
    if (held.lost_regions() + held.regions_short_of_copies() == 0) return {};
    return fmt::format("{} regions are lost, and {} short of copies", held.lost_regions(),
                       held.regions_short_of_copies());
  });
}

void Crunch::pass(Duration time) {
  await(2 * time, [&, end = timeline_.now() + time] {
    return timeline_.now() < end ? "time stands still" : "";
  });
}

pb::ApiResponse Crunch::ask(const pb::ApiRequest& request) {
  pb::ApiResponse answer;
  answer.set_status(pb::ApiResponse::UNAVAILABLE);
  await(kTimeToRepairACrunch, [&]() -> std::string {
    bool is_answered = false;
    client_.ask(nullptr, request, [&](const Exchange& exchange) {
      answer = exchange.response;
      is_answered = true;
    });
    while (!is_answered) timeline_.step();
    const bool is_final = answer.status() == pb::ApiResponse::OK ||
                          answer.status() == pb::ApiResponse::REFUSED_FOR_NOW;
    return is_final ? "" : "a request still fails: " + answer.message();
  });
  return answer;
}

void Crunch::set_paused(uint32_t job, bool paused) {
  const auto is_unfinished = [&](const pb::JobInfo& one) {
    return one.job() == job && !has_ended(one);
  };
  if (!paused && std::ranges::none_of(status_.jobs(), is_unfinished)) return;
  pb::ApiRequest request;
  request.mutable_change()->set_job(job);
  request.mutable_change()->set_paused(paused);
  ask(request);
}

void Crunch::resume_all() {
  for (const uint32_t job : std::exchange(paused_, {})) set_paused(job, false);
}

void Crunch::set_pace(Duration compute_time) {
  for (Machine* worker : workers()) worker->hardware.compute_time = compute_time;
}

void Crunch::shrink(Machine& worker, uint64_t beside) {
  const uint64_t room = kLeastRoom << random_.below(4);
  worker.disk.set_capacity(kDiskReserveOfJobs + room + beside);
  timeline_.log(worker.name, "has a disk with room for {}", format_size(room + beside));
}

// The first two workers may share a volume. The first and the last always stay.
void Crunch::shrink_disks() {
  const std::vector<Machine*> all = workers();
  for (Machine* worker : all) shrink(*worker);
  if (random_.chance(0.5f)) {
    all[1]->disk.share_volume_of(all[0]->disk);
    shrink(*all[0], kLeastRoom);
  }
  pass(5s);
}

void Crunch::queue_frames() {
  std::map<std::string, uint32_t> last_tries;
  for (int i = 0; i < kFramesARound; ++i) {
    const std::string artist = fmt::format("lighter{}", random_.below(8));
    pb::ApiRequest request =
        frame(fmt::format("crunch/{}", submits_++), artist, kMostRows - random_.below(2));
    if (random_.chance(0.3f)) request.mutable_submit()->set_supersedes(last_tries[artist]);
    const uint32_t job = ask(request).job().job();
    if (job == 0) continue;
    last_tries[artist] = job;
    if (!random_.chance(0.4f)) continue;
    set_paused(job, true);
    paused_.push_back(job);
  }
}

void Crunch::strike() {
  const std::vector<Machine*> all = workers();
  if (all.size() <= scenario_.copies || random_.chance(0.3f)) return scale_to_zero();
  Machine& victim = *all[1 + random_.below(static_cast<uint32_t>(all.size() - 2))];
  if (random_.chance(0.4f)) return give_notice(victim);
  if (random_.chance(0.5f)) return farm_.lose(victim);
  farm_.crash(victim, Farm::Crash::kKill);
  victim.disk.replace_with({});
  pass(random_.between(1s, 10s));
  shrink(victim);
  farm_.start(victim);
}

// With a store, the queue grows meanwhile, and then finds fewer workers with empty disks.
void Crunch::scale_to_zero() {
  for (Machine* worker : workers()) {
    farm_.crash(*worker, Farm::Crash::kKill);
    if (scenario_.has_store) farm_.lose(*worker);
  }
  pass(10s);
  queue_frames();
  if (scenario_.has_store) {
    while (workers().size() < max(scenario_.copies, scenario_.workers_per_domain + 1))
      shrink(farm_.add(Machine::Role::kWorker));
  }
  for (Machine* worker : workers()) farm_.start(*worker);
}

void Crunch::give_notice(Machine& worker) {
  timeline_.log(worker.name, "is given notice");
  worker.has_notice = true;
  const auto go = [&farm = farm_, &worker] { farm.lose(worker); };
  worker.running->process.run([&timeline = timeline_, &worker, go] {
    worker.running->worker->hand_over([&timeline, go] { timeline.after({}, go); });
  });
  await(kNotice,
        [&] { return worker.gone ? "" : worker.name + " has yet to hand over its copies"; });
}

// The first worker has room for everything, so every job would end if it were alone.
void Crunch::squeeze() {
  const std::vector<Machine*> old = workers();
  old[0]->disk.set_capacity(kGigabyte);
  pass(Hoarder::kKeepImages);
  set_pace(300ms);
  queue_frames();
  Machine& runt = farm_.add(Machine::Role::kWorker);
  runt.disk.set_capacity(kDiskReserveOfJobs + (kMegabyte / 2 << random_.below(5)));
  timeline_.log(runt.name, "has a disk of {}", format_size(runt.disk.free_bytes()));
  for (Machine* worker : std::span(old).subspan(1)) {
    if (random_.chance(0.4f)) farm_.start(runt);
    if (random_.chance(0.5f)) drain(*worker);
    if (random_.chance(0.2f)) {
      Machine& leader = farm_.leader();
      farm_.crash(leader, Farm::Crash::kKill);
      farm_.start(leader);
      pass(10s);
    }
    if (scenario_.has_store && !worker->gone) farm_.lose(*worker);
    if (!worker->gone) give_notice(*worker);
    pass(random_.between(1s, 5s));
  }
  farm_.start(runt);
  set_pace(scenario_.compute_time);
  pass(15s);
  resume_all();
  await_all_jobs();
  for (uint32_t added = 0; added < scenario_.copies * scenario_.workers_per_domain; ++added)
    farm_.start(farm_.add(Machine::Role::kWorker));
}

// It need not end, but if it does the scene must be in as many failure domains as before.
void Crunch::drain(Machine& worker) {
  std::vector<BlobId> safe = blobs_of(*scene().index);
  std::erase_if(safe, [&](const BlobId& id) { return !farm_.is_safe(Ledger::blob(id)); });
  pb::ApiRequest request;
  request.mutable_change_worker()->set_worker(worker.name);
  request.mutable_change_worker()->set_action(pb::WorkerChange::DRAIN);
  if (!ask(request).has_worker()) return;
  pass(20s);
  if (!ask(request).worker().drained()) return;
  farm_.lose(worker);
  for (const BlobId& id : safe) {
    if (!farm_.is_safe(Ledger::blob(id)))
      throw Violation("the drain of {} has left blob {} in one domain", worker.name, id.hex());
  }
}

void Crunch::await_all_jobs() {
  const auto count_unfinished = [this] {
    return status_.jobs_size() - std::ranges::count_if(status_.jobs(), has_ended);
  };
  pass(5s);
  while (const auto before = count_unfinished()) {
    await(kTimeForAJob, [&]() -> std::string {
      if (count_unfinished() < before) return {};
      const pb::JobInfo& job = *std::ranges::find_if_not(status_.jobs(), has_ended);
      return fmt::format("job {} has not ended: {}", job.job(), job.reason());
    });
  }
}

// No image expires for a refusal if its room is on workers which may only be booting.
Duration Crunch::time_to_make_room() const {
  const bool awaits_workers =
      !scenario_.has_store && !std::ranges::all_of(status_.workers(), &pb::WorkerInfo::up);
  return kTimeForAJob + (awaits_workers ? kBootingTime : Duration{});
}

void Crunch::finish() {
  await_all_jobs();
  const std::string key = fmt::format("crunch/{}", submits_++);
  await(time_to_make_room(), [&]() -> std::string {
    const pb::ApiResponse answer = ask(frame(key, key, 1));
    return answer.has_job() ? "" : "the idle farm refuses a small frame: " + answer.message();
  });
  await_all_jobs();
}

}  // namespace ferry::simulator
