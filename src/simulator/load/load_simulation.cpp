#include "simulator/load/load_simulation.h"

#include <algorithm>
#include <sstream>

#include "protocol/memory_budget.h"
#include "protocol/stages.h"
#include "shading/shot/shot_json.h"
#include "simulator/client.h"
#include "simulator/load/subject.h"
#include "simulator/relight.h"

namespace ferry::simulator {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kLongestRound = 600s;
constexpr Duration kPauseBetweenDrafts = 1s;
constexpr uint32_t kSamplesBesideDrafts = 256;
constexpr Duration kLinkOutage = 100ms;
constexpr Duration kPacketLatency = 500us;
// As when the threads of a machine's workers share 30 operations a second.
constexpr Duration kSlowDiskCall = 600ms;

Scenario farm_for(const LoadScenario& load) {
  return {.seed = load.seed,
          .workers = load.workers,
          .workers_per_domain = load.workers_per_machine,
          .memory = load.memory,
          .compute_time = 2ms,
          .disk_time = 1ms,
          .latency = 300us,
          .bytes_per_second = 250 * kMegabyte,
          .max_waiting_jobs = 256,
          .replica_percent = load.replica_percent};
}

std::vector<std::string> views_of(const std::string& round) {
  std::vector<std::string> views;
  std::istringstream names(round);
  for (std::string view; std::getline(names, view, '+');) views.push_back(view);
  return views;
}

class LoadSimulation {
 public:
  LoadSimulation(const LoadScenario& load, bool verbose)
      : load_(load),
        subject_(load.harbor_bytes > 0
                     ? traced_harbor(load.harbor_bytes, load.is_production, load.region_scale)
                     : modelled_harbor(load.has_textures)),
        scenario_(farm_for(load)),
        timeline_(load.seed, verbose),
        packets_(timeline_, kPacketLatency, load.ports.value_or(PortCosts{})),
        farm_(timeline_, scenario_, sightings_),
        client_(timeline_, farm_, "artist", [](const Exchange&) {}) {
    for (Machine& machine : farm_.machines()) {
      machine.hardware.threads = load.threads;
      if (machine.role == Machine::Role::kWorker)
        machine.hardware.loop_costs = {2us, 1us * load.message_microseconds, 2us};
      machine.make_tracer = [this, &machine](const LoadedJob& job, WorkerNumber self) {
        return subject_.make_tracer(job, self, machine.running->process,
                                    work_[job_number(job.id)][&machine]);
      };
    }
    const double rent_bytes = kRentBytes / subject_.region_scale;
    farm_.configure = [=](CoordinatorOptions& options) {
      options.replicas.rent_bytes = rent_bytes;
    };
    farm_.configure_worker = [=](WorkerOptions& options) { options.rent_bytes = rent_bytes; };
    if (load.ports) use_packets();
    if (load.fault == LoadScenario::Fault::kSlowDisk) {
      const std::vector<Machine*> housemates = machine_at(0);
      for (Machine* worker : std::span(housemates).subspan(1))
        worker->disk.share_volume_of(housemates.front()->disk);
    }
  }

  std::vector<FrameReport> run() {
    pass(8s);
    push_scene();
    farm_.network.modelled_size = subject_.modelled_size;
    if (load_.department.artists > 0) {
      run_department();
      return reports_;
    }
    for (const std::string& round : load_.rounds) {
      pass(1s * load_.pause_seconds);
      run_round(round, &round == &load_.rounds.back() ? load_.fault : LoadScenario::Fault::kNone);
    }
    if (load_.drafts.count > 0) run_drafts();
    return reports_;
  }

 private:
  void use_packets() {
    const LinkSizes worker =
        LinkSizes::of_worker(MemoryBudget(load_.memory, load_.threads).sockets);
    for (const Machine& machine : farm_.machines()) {
      if (machine.role == Machine::Role::kWorker) {
        packets_.add_node(machine.name, machine.domain, worker);
        continue;
      }
      for (const Address& address : {machine.name, machine.name + ":gateway"})
        packets_.add_node(address, machine.name, LinkSizes::of_coordinator());
    }
    packets_.slow_down(farm_.remaining(Machine::Role::kWorker)[load_.workers / 2]->domain,
                       load_.slow_port);
    farm_.network.make_wire = std::bind_front(&PacketNetwork::connect, &packets_);
  }

  // Of the workers that are left, since `before`.
  LinkTroubles troubles(const LinkTroubles& before = {}) {
    LinkTroubles all;
    for (const Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
      const LinkTroubles own = machine->running->transport.troubles();
      all.broken_links += own.broken_links;
      all.failed_dials += own.failed_dials;
      all.late_messages += own.late_messages;
    }
    const auto since = [&](uint64_t LinkTroubles::*count) {
      return all.*count - min(all.*count, before.*count);
    };
    return {since(&LinkTroubles::broken_links), since(&LinkTroubles::failed_dials),
            since(&LinkTroubles::late_messages)};
  }

  void pass(Duration length) { timeline_.run_for(length); }

  // Asks until some coordinator agrees.
  pb::ApiResponse ask(const pb::ApiRequest& request) {
    for (const Time start = timeline_.now();; pass(kStep)) {
      std::optional<pb::ApiResponse> answer;
      client_.ask(nullptr, request, [&](const Exchange& exchange) { answer = exchange.response; });
      while (!answer) timeline_.step();
      if (answer->status() == pb::ApiResponse::OK) return *answer;
      if (timeline_.now() - start > kLongestRound) throw Violation("{}", answer->message());
    }
  }

  void push_scene() {
    const ToyScene& scene = *subject_.scene;
    pb::ApiRequest push;
    *push.mutable_push()->mutable_index() = blob_ref(scene.index->id(), scene.index->blob().size());
    push.mutable_push()->set_name(scene.name);
    for (pb::ApiResponse answer = ask(push); !answer.scene().held(); answer = ask(push)) {
      int uploading = 0;
      for (const pb::WantedBlob& wanted : answer.wanted()) {
        const Bytes& blob = scene.blobs.all().at(blob_id(wanted.blob()));
        for (size_t offset = 0; offset < blob.size(); offset += kBlobChunkBytes) {
          pb::ApiRequest request;
          pb::BlobChunk& chunk = *request.mutable_upload()->mutable_chunk();
          *chunk.mutable_blob() = wanted.blob();
          chunk.set_offset(offset);
          chunk.set_data(blob.data() + offset, min<size_t>(kBlobChunkBytes, blob.size() - offset));
          if (wanted.has_worker()) request.mutable_upload()->set_worker(wanted.worker());
          ++uploading;
          client_.ask(nullptr, request, [&](const Exchange&) { --uploading; });
          while (uploading >= (blob.size() > kBlobChunkBytes ? 1 : 16)) timeline_.step();
        }
      }
      while (uploading > 0) timeline_.step();
      pass(kStep);
    }
    pass(5s);
  }

  uint32_t submit(const Shot& shot, const std::string& artist) {
    pb::ApiRequest request;
    pb::SubmitRequest& job = *request.mutable_submit();
    job.set_request_key(std::to_string(submits_++));
    job.set_artist(artist);
    job.set_scene(subject_.scene->name);
    job.set_shot(shot_to_json(shot));
    return ask(request).job().job();
  }

  Shot shot_of(const std::string& view, uint32_t width, uint32_t height, uint32_t samples,
               uint32_t seed) const {
    Shot shot = subject_.shot(view);
    shot.width = width;
    shot.height = height;
    shot.samples = samples;
    shot.seed = seed;
    if (!load_.clamps) shot.clamp = 0;
    if (load_.has_light_caches) shot.light_cache = LightCacheMode::kOn;
    return shot;
  }

  // Each frame is another artist's, unless it is the last one relit.
  uint32_t submit_final(const std::string& view, uint32_t samples) {
    if (view == "relit" && last_final_) {
      move_lights(*last_final_);
    } else {
      const size_t slash = view.find('/');
      const int divisor = slash == view.npos ? 1 : max(std::stoi(view.substr(slash + 1)), 1);
      last_final_ = shot_of(view.substr(0, slash), load_.width / divisor, load_.height / divisor,
                            samples, next_seed_++);
    }
    return submit(*last_final_, fmt::format("artist{}", last_final_->seed));
  }

  void run_drafts() {
    const LoadScenario::Drafts& drafts = load_.drafts;
    pass(1s * load_.pause_seconds);
    for (const std::string& view : views_of(drafts.beside))
      submit_final(view, kSamplesBesideDrafts);
    const std::string view = views_of(load_.rounds.front()).front();
    for (uint32_t i = 0; i < drafts.count; ++i) {
      pass(kPauseBetweenDrafts);
      const Time start = timeline_.now();
      const Shot shot = shot_of(view, drafts.width, drafts.height, drafts.samples, next_seed_++);
      await(submit(shot, "drafter"), start, reports_.emplace_back(FrameReport{"draft"}));
    }
  }

  // Every frame has a new seed, so none gains from kept hits.
  void run_department() {
    const Department& department = load_.department;
    const std::vector<Department::Request> requests = department.requests(load_.seed);
    const Time start = timeline_.now();
    timeline_.after(1ms * static_cast<int64_t>(1000 * load_.fault_at * department.seconds),
                    [this] { strike(load_.fault); });
    std::vector<uint32_t> finals;
    const auto keep_finals_going = [&] {
      std::erase_if(finals, std::bind_front(&LoadSimulation::has_ended, this));
      while (finals.size() < department.finals) {
        const Department::Request& like = random_.one_of(requests);
        finals.push_back(
            submit(shot_of(like.view, load_.width, load_.height, load_.samples, next_seed_++),
                   like.artist));
      }
    };
    std::vector<uint32_t> jobs;
    for (const Department::Request& request : requests) {
      for (keep_finals_going(); timeline_.now() < start + request.due; keep_finals_going())
        pass(std::min<Duration>(1s, start + request.due - timeline_.now()));
      const Shot shot = shot_of(request.view, load_.width / 2, load_.height / 2,
                                divide_up(load_.samples, 4U), next_seed_++);
      jobs.push_back(submit(shot, request.artist));
      reports_.push_back({request.view});
    }
    for (size_t i = 0; i < jobs.size(); ++i) await(jobs[i], timeline_.now(), reports_[i]);
  }

  bool has_ended(uint32_t job) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job);
    return ask(request).job().ended_at() > 0;
  }

  void run_round(const std::string& round, LoadScenario::Fault fault) {
    const Time start = timeline_.now();
    const double busy_before = busy_seconds();
    const LinkTroubles troubles_before = troubles();
    packets_.take_counts();
    const size_t first = reports_.size();
    std::vector<uint32_t> jobs;
    for (const std::string& view : views_of(round)) {
      reports_.push_back({view});
      jobs.push_back(submit_final(view, load_.samples));
    }
    longest_queue_ = 0;
    watch(jobs.front(), fault, start);
    for (size_t i = 0; i < jobs.size(); ++i) await(jobs[i], start, reports_[first + i]);
    const double capacity = seconds(timeline_.now() - start) * load_.workers * load_.threads;
    const PacketNetwork::Counts network = packets_.take_counts();
    for (size_t i = first; i < reports_.size(); ++i) {
      reports_[i].network = network;
      reports_[i].troubles = troubles(troubles_before);
      reports_[i].idle_share = 1 - (busy_seconds() - busy_before) / capacity;
      reports_[i].longest_queue_bytes = longest_queue_;
    }
    ++round_;
  }

  void await(uint32_t job, Time start, FrameReport& report) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(job);
    pb::JobInfo info = ask(request).job();
    for (; info.state() != pb::JobInfo::DONE; info = ask(request).job()) {
      if (info.state() == pb::JobInfo::FAILED) {
        report.failure = info.reason();
        return;
      }
      report.was_paused |= info.state() == pb::JobInfo::PAUSED;
      if (timeline_.now() - start > kLongestRound)
        throw Violation("job {} stands at {:.0f}%. {}", job, 100 * info.progress(), info.reason());
      pass(kStep);
    }
    report.seconds = info.ended_at() - info.submitted_at();
    report.pilot_seconds = max(info.piloted_at() - info.submitted_at(), 0.0);
    report.cache_seconds = max(info.trained_at() - info.submitted_at(), 0.0);
    if (report.cache_seconds > 0) report.handover_seconds = handover_seconds(job);
    report.preview_seconds = info.previewed_at() - info.submitted_at();
    if (nearly_started_at_.contains(job))
      report.tail_seconds = report.seconds - seconds(nearly_started_at_.at(job) - start);
    report.hops_a_path =
        static_cast<double>(info.counters().hops()) / static_cast<double>(info.paths());
    report.share_traced_again = paths_started(job) / static_cast<double>(info.paths()) - 1;
    report.paths = info.paths();
    report.begun_seconds = report.seconds;
    for (const auto& [machine, work] : work_[job]) {
      report.cast_steps += work.cast_steps;
      if (work.first_turn > 0)
        report.begun_seconds = min(report.begun_seconds, work.first_turn - info.submitted_at());
    }
    report.counters = info.counters();
    request.mutable_explain()->set_job(job);
    report.retries = ask(request).explanation().retries();
    report.quarantines = sightings_[Sighting::kQuarantine];
    if (report.quarantines == 0) return;
    request.mutable_farm();
    const pb::FarmInfo farm = ask(request).farm();
    for (const pb::WorkerInfo& worker : farm.workers()) {
      if (worker.quarantine() != pb::WorkerInfo::NONE)
        report.in_quarantine[worker.name()] = worker.trouble();
    }
  }

  double handover_seconds(uint32_t job) {
    double trained = 0;
    double begun = 0;
    for (const auto& entry : work_[training_number(job)])
      trained = max(trained, entry.second.last_turn);
    for (const auto& entry : work_[job]) begun = max(begun, entry.second.first_turn);
    return begun - trained;
  }

  // Runs beside the client, which may be waiting for a leader, until the round ends.
  void watch(uint32_t job, LoadScenario::Fault fault, Time start) {
    uint64_t longest = 0;
    for (const Machine* machine : farm_.remaining(Machine::Role::kWorker))
      longest = max(longest, machine->running->worker->queued_ray_bytes());
    longest_queue_ = max(longest_queue_, longest);
    const double started = paths_started(job) / load_.width / load_.height / load_.samples;
    timeline_.log("load", "{:.2f} s: {:.1f}% started, {:.2f} s of work, longest queue {}",
                  seconds(timeline_.now() - start), 100 * started, busy_seconds(),
                  format_size(longest));
    if (started >= 0.95) nearly_started_at_.try_emplace(job, timeline_.now());
    if (started > load_.fault_at) {
      strike(fault);
      fault = LoadScenario::Fault::kNone;
    }
    timeline_.after(2 * kStep, [this, job, fault, start, round = round_] {
      if (round == round_) watch(job, fault, start);
    });
  }

  void strike(LoadScenario::Fault fault) {
    switch (fault) {
      case LoadScenario::Fault::kNone: return;
      case LoadScenario::Fault::kLoseLeader: return farm_.lose(farm_.leader());
      case LoadScenario::Fault::kBreakLinks: return break_links(hottest_worker());
      case LoadScenario::Fault::kDamageScene:
        for (auto& [machine, work] : work_.rbegin()->second) work.meets_impossible_rays = true;
        return;
      case LoadScenario::Fault::kLoseHottestMachine:
      case LoadScenario::Fault::kFreezeHottestMachine: {
        const std::string domain = hottest_worker().domain;
        for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
          if (machine->domain != domain) continue;
          if (fault == LoadScenario::Fault::kLoseHottestMachine) {
            farm_.lose(*machine);
          } else {
            machine->running->process.pause();
          }
        }
        return;
      }
      default:
        set_half_alive(fault, true);
        timeline_.after(1s * load_.fault_seconds, [this, fault] { set_half_alive(fault, false); });
    }
  }

  // The workers of the machine that is so many after the one in the middle.
  std::vector<Machine*> machine_at(uint32_t offset) {
    std::vector<Machine*> workers = farm_.remaining(Machine::Role::kWorker);
    const std::string domain =
        workers[(load_.workers / 2 + offset * load_.workers_per_machine) % load_.workers]->domain;
    std::erase_if(workers, [&](const Machine* worker) { return worker->domain != domain; });
    return workers;
  }

  void set_half_alive(LoadScenario::Fault fault, bool is_on) {
    using enum LoadScenario::Fault;
    timeline_.log("load", "the fault {}", is_on ? "begins" : "ends");
    const std::vector<Machine*> victims = machine_at(0);
    if (fault == kSlowLink)
      return packets_.slow_down(victims.front()->domain, is_on ? load_.link_slowness : 1);
    for (Machine* worker : victims) {
      if (fault == kSlowDisk) worker->disk.latency.set_delay(is_on ? kSlowDiskCall : Duration{});
      if (fault == kHalfSpeed) worker->hardware.slowness = is_on ? 2 : 1;
    }
    farm_.network.cuts.clear();
    if (!is_on || (fault != kCutFromAnother && fault != kCutTwoFromTwo)) return;
    // The machines of one side are neighbours, which hold each other's copies.
    std::array<Network::Hosts, 2> sides;
    const uint32_t width = fault == kCutTwoFromTwo ? 2 : 1;
    for (uint32_t offset = 0; offset < 2 * width; ++offset) {
      for (const Machine* worker : machine_at(offset)) sides[offset / width].insert(worker->name);
    }
    farm_.network.cuts = {{0, {sides[0], sides[1]}}, {1, {sides[1], sides[0]}}};
  }

  // For a moment, every connection that the worker has made is reset as soon as it is used.
  void break_links(const Machine& machine) {
    farm_.network.resetting.insert(machine.name);
    timeline_.after(kLinkOutage, [this] { farm_.network.resetting.clear(); });
  }

  // The worker that has been sent most rays.
  const Machine& hottest_worker() {
    const auto guest_rays = [&](const Machine* machine) {
      uint64_t rays = 0;
      for (auto& [job, by_machine] : work_) rays += by_machine[machine].guest_rays;
      return rays;
    };
    return *std::ranges::max(farm_.remaining(Machine::Role::kWorker), {}, guest_rays);
  }

  double paths_started(uint32_t job) {
    uint64_t total = 0;
    for (const auto& [machine, work] : work_[job]) total += work.started_paths;
    return static_cast<double>(total);
  }

  // Of the workers that are left.
  double busy_seconds() {
    double total = 0;
    for (const Machine* machine : farm_.remaining(Machine::Role::kWorker))
      total += machine->running->process.usage().cpu_seconds;
    return total;
  }

  const LoadScenario& load_;
  const Subject subject_;
  const Scenario scenario_;
  std::map<uint32_t, std::map<const Machine*, TracedWork>> work_;  // By job.
  std::map<uint32_t, Time> nearly_started_at_;
  Sightings sightings_;
  Timeline timeline_;
  RandomStream random_ = timeline_.story_stream("finals");
  PacketNetwork packets_;
  Farm farm_;
  Client client_;
  std::vector<FrameReport> reports_;
  uint32_t round_ = 0;
  uint32_t next_seed_ = 0;
  uint32_t submits_ = 0;
  std::optional<Shot> last_final_;
  uint64_t longest_queue_ = 0;
};

}  // namespace

std::vector<FrameReport> simulate_load(const LoadScenario& scenario, bool verbose) {
  return LoadSimulation(scenario, verbose).run();
}

}  // namespace ferry::simulator
