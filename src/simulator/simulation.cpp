#include "simulator/simulation.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/memory_budget.h"
#include "protocol/wire/ray_batch.h"
#include "shading/shot/light_cache_shot.h"
#include "simulator/artist.h"
#include "simulator/crunch.h"
#include "simulator/hoarder.h"
#include "simulator/janitor.h"
#include "simulator/lighter.h"
#include "simulator/promises/promise.h"
#include "simulator/wrangler.h"

namespace ferry::simulator {
namespace {

constexpr Duration kInspectionPeriod = 250ms;
constexpr Duration kTimeToForm = 20s;
constexpr Duration kLongestStall = 120s;
// The least and the most for each order. Workers of 512 KB have windows of a few paths.
constexpr Duration kTimeToFinish = 120s;
constexpr Duration kTimeToFinishInTinyWindows = 1200s;
constexpr uint64_t kRayBytesPerCredit = 16;  // A small home's window has this much memory for each.
constexpr int kSlackOverWindows = 4;  // Windows are seldom full, and scenes wait for their turns.
constexpr Duration kTimeToRepair = 180s;
constexpr uint32_t kOrdersInAFlood = 20;
constexpr uint32_t kRelights = 2;

class Simulation {
 public:
  Simulation(const Scenario& scenario, bool verbose)
      : scenario_(scenario),
        timeline_(scenario.seed, verbose),
        farm_(timeline_, scenario, sightings_),
        nemesis_(timeline_, scenario, farm_, sightings_),
        operator_(timeline_, farm_, "operator", [this](const Exchange& seen) { witness(seen); }),
        wrangler_(timeline_, scenario, farm_, orders_, sightings_,
                  [this](const Exchange& seen) { witness(seen); }),
        janitor_(timeline_, farm_, orders_, status_, [this](const Order& order, Duration delay) {
          place(orders_.emplace_back(order.key + "+", order), delay);
        }) {
    const Truth truth{timeline_, scenario_, farm_, nemesis_, orders_, sightings_};
    for (const auto check :
         {check_durability, check_exactness, check_counts, check_pauses, check_admission,
          check_fairness, check_changes, check_drains, check_disks, check_store}) {
      promises_.push_back(check(truth));
    }
  }

  Outcome run() {
    std::string violation;
    try {
      play();
    } catch (const std::exception& error) {
      violation = fmt::format("at {:.3f} s, {}", seconds(timeline_.now()), error.what());
    }
    timeline_.log("operator", "last saw: {}", status_.ShortDebugString());
    return {violation, timeline_.trace(), timeline_.events(), timeline_.now(), sightings_};
  }

 private:
  // Says what is still to happen, or nothing.
  using Awaited = std::function<std::string()>;

  void play() {
    watch_farm();
    await(kTimeToForm, [this] { return missing_workers(); });

    nemesis_.begin();
    place_orders();
    if (scenario_.has_sequences) send_a_sequence();
    if (scenario_.has_janitor) janitor_.begin();
    if (scenario_.has_wrangler) wrangler_.begin();
    pass(scenario_.storm);

    janitor_.rest();
    wrangler_.settle_down();
    nemesis_.heal();
    useful_rays_.clear();
    for (Artist& artist : artists_) artist.settle_down();
    if (lighter_) lighter_->settle_down();
    await_artists();

    nemesis_.make_amends();
    if (lighter_) await_the_sequence();
    await(kTimeToRepair, [this] {
      return missing_workers() + missing_copy() + wrangler_.unfinished_drain() + stray_chunk();
    });
    if (scenario_.has_hoarder) return fill_the_disks();
    if (scenario_.is_cramped) return crunch();
    if (!scenario_.has_janitor) return;
    if (scenario_.has_store) have_the_store_listed();
    janitor_.clear_out();
    await(kTimeToRepair, [this] { return janitor_.leftover(); });
  }

  // Some frames share a scene, and every other one has a sky of its own.
  void send_a_sequence() {
    RandomStream random = timeline_.story_stream("sequence");
    const auto shot = [](uint32_t frame, BlobShelf& images) {
      Shot small = fixed_shot(frame / 3, images);
      small.seed = frame;
      small.crop->x1 = 8 + 3 * kTileSide;
      small.samples = 4;
      return small;
    };
    lighter_.emplace(
        timeline_, farm_,
        Lighter::Plan{.key = "lighter/0",
                      .frames = 4 + random.below(20),
                      .pose = [run = 1 + random.below(8)](uint32_t frame) { return frame / run; },
                      .shot = shot,
                      .is_fickle = scenario_.has(Fault::kFickleClient)});
    OutputFolder& folder = *farm_.outputs;
    folder.on_file = std::bind_front(&Lighter::check, &*lighter_);
    folder.write_time = random.spread(1ms, 3s);
    timeline_.after(random.between({}, scenario_.storm / 2), [this] { lighter_->begin(); });
    for (bool* trouble : {&folder.is_away, &folder.is_full}) {
      const Duration start = random.between({}, scenario_.storm);
      timeline_.after(start, [trouble] { *trouble = true; });
      timeline_.after(random.between(start + 1ms, scenario_.storm + 1ms),
                      [trouble] { *trouble = false; });
    }
  }

  void await_the_sequence() {
    while (!lighter_->is_satisfied()) {
      await(kLongestStall, [this, before = lighter_->seen().sequence().written()] {
        return lighter_->seen().sequence().written() > before ? "" : lighter_->describe();
      });
    }
  }

  // Only a listing finds what a failed put has left, and a new leader need not wait an hour for
  // one.
  void have_the_store_listed() {
    pass(1min);
    Machine& leader = farm_.leader();
    farm_.crash(leader, Farm::Crash::kKill);
    farm_.start(leader);
  }

  // A leader that dies just after it has expired the jobs leaves their shots as strays.
  void fill_the_disks() {
    for (Order& order : orders_) order.is_discarded = true;
    hoarder_.begin(orders_.front());
    await(kTimeToRepair, [this] { return hoarder_.unfilled(); });
    hoarder_.add_ballast();
    await(kTimeToRepair, [this] { return hoarder_.unexpired(status_); });
    if (timeline_.story_stream("hoard").chance(0.5f)) {
      Machine& leader = farm_.leader();
      farm_.crash(leader, Farm::Crash::kKill);
      farm_.start(leader);
    }
    hoarder_.resume();
    await(kTimeToRepair, [this] { return hoarder_.unemptied(); });
  }

  void crunch() {
    for (Order& order : orders_) order.is_discarded = true;
    Crunch(timeline_, scenario_, farm_, status_, std::bind_front(&Simulation::await, this)).play();
  }

  void pass(Duration length) {
    for (const Time end = timeline_.now() + length; timeline_.now() < end;) {
      timeline_.run_for(kInspectionPeriod);
      if (!orders_.empty()) farm_.note_health();
      for (const auto& promise : promises_) promise->inspect();
    }
  }

  void await(Duration limit, const Awaited& awaited) {
    for (const Time end = timeline_.now() + limit; !awaited().empty(); pass(kInspectionPeriod)) {
      if (timeline_.now() > end) throw Violation("after {:.0f} s, {}", seconds(limit), awaited());
    }
  }

  // A lone worker or failure domain must finish every job that was acknowledged, but may refuse new
  // ones for as long as it is alone. Once another joins, those must be accepted, and finished
  // within the same limits.
  void relieve_a_lone_worker() {
    if (!farm_.is_down_to_one() || farm_.outcast->gone || farm_.outcast->hardware.slowness > 1)
      return;
    const auto is_owed_nothing = [](const Artist& artist) {
      return artist.is_satisfied() ||
             (!artist.is_acknowledged() &&
              artist.describe().find("too few workers") != std::string::npos);
    };
    if (std::ranges::all_of(artists_, is_owed_nothing)) nemesis_.spare_outcast();
  }

  // A scene that needs every worker may be refused for now, for as long as one is cast out.
  void relieve_a_tight_farm() {
    const auto is_owed_nothing = [](const Artist& artist) {
      return artist.is_satisfied() ||
             (!artist.is_acknowledged() &&
              artist.describe().find("cannot hold the scene") != std::string::npos);
    };
    if (scenario_.is_tight && std::ranges::all_of(artists_, is_owed_nothing))
      nemesis_.spare_outcast();
  }

  // A simulated turn takes as long however few rays it has. So where windows are tiny, or rays hop
  // as often as in the grove, a big order has the time for turns of only ten rays.
  Duration time_to_finish() const {
    const bool has_tiny_windows = scenario_.memory < kMegabyte || scenario_.is_tight;
    Duration time{};
    for (const Order& order : orders_) {
      const Shot& shot = order.shot;
      const uint64_t paths = shot.window().area() * shot.samples + training_paths(shot);
      const auto rays = static_cast<int64_t>(paths * (shot.bounces + 1));
      time += std::clamp(scenario_.compute_time * rays / 10, kTimeToFinish,
                         has_tiny_windows ? kTimeToFinishInTinyWindows : kTimeToFinish);
    }
    return time;
  }

  // The one worker of the rivals can have only a few dozen paths in flight, so their time is set by
  // how many windows of rays the orders take. For most orders that is far less than the usual time.
  // Others may pass the usual time, but not that of their windows alone, and only while no more
  // than a fifth of the work has been thrown away.
  Duration time_for_rivals(uint64_t rays_at_healing) {
    const uint64_t window = MemoryBudget(scenario_.memory, 1).rays / kRayBytesPerCredit;
    uint64_t needed = 0;
    uint64_t credit = 0;
    for (Order& order : orders_) {
      const uint64_t rays = order.is_unwanted ? rays_traced_[order.job] : order.reference.rays();
      needed += rays;
      credit += rays * path_credit(0, order.shot);
    }
    // A lost worker may be replaced by two, and rays then wait for a turn on each.
    const uint64_t turns = credit / window * farm_.remaining(Machine::Role::kWorker).size();
    const Duration windows = scenario_.compute_time * static_cast<int64_t>(turns);
    const Duration usual = std::min(time_to_finish(), kTimeToFinish + kSlackOverWindows * windows);
    if (4 * (all_rays_traced() - rays_at_healing) > 5 * needed) return usual;
    return std::max(usual, std::min(windows, kTimeToFinishInTinyWindows));
  }

  uint64_t all_rays_traced() const {
    uint64_t rays = 0;
    for (const auto& entry : rays_traced_) rays += entry.second;
    return rays;
  }

  // Work may be slow, but it may neither stall nor go on for ever.
  void await_artists() {
    const Time healed = timeline_.now();
    const uint64_t rays_at_healing = all_rays_traced();
    while (!unsatisfied_artist().empty()) {
      if (timeline_.now() - healed >
          (scenario_.has_rivals ? time_for_rivals(rays_at_healing) : time_to_finish())) {
        throw Violation("after {:.0f} s of work, {}", seconds(timeline_.now() - healed),
                        unsatisfied_artist());
      }
      await(kLongestStall, [this, before = progress()] {
        relieve_a_lone_worker();
        relieve_a_tight_farm();
        return progress() > before ? "" : unsatisfied_artist();
      });
    }
  }

  void place_orders() {
    for (uint32_t artist = 0; artist < scenario_.artists; ++artist) {
      const ToyScene& scene = choose_scene(artist);
      const bool floods = scenario_.has_flood && artist == 0;
      for (uint32_t i = 0; i < (floods ? kOrdersInAFlood : scenario_.orders_per_artist); ++i) {
        const uint32_t tiles =
            scenario_.most_tiles - workload_.below(scenario_.most_tiles * 3 / 4 + 1);
        const uint32_t rows = 1 + workload_.below(scenario_.most_rows);
        Order& order = orders_.emplace_back(fmt::format("artist{}/{}", artist, i), scene, tiles,
                                            rows, workload_, scenario_.has_light_caches);
        place(order, floods || scenario_.has_rivals ? std::optional(Duration{}) : std::nullopt);
        for (uint32_t n = 0; scenario_.relights && n < kRelights; ++n)
          place(orders_.emplace_back(fmt::format("{}/{}", order.key, n), order, workload_), {});
      }
    }
  }

  // By default the order is placed at a random time in the first three quarters of the faults.
  void place(Order& order, std::optional<Duration> delay) {
    Artist& placed =
        artists_.emplace_back(timeline_, farm_, order, scenario_.has(Fault::kFickleClient),
                              [this](const Exchange& seen) { witness(seen); });
    RandomStream random = timeline_.story_stream("placing " + order.key);
    const bool is_a_next_try = scenario_.has_wrangler && random.chance(0.5f);
    timeline_.after(delay ? *delay : random.between({}, scenario_.storm * 3 / 4),
                    [this, &order, &placed, is_a_next_try] {
                      if (is_a_next_try) make_it_a_next_try(order);
                      placed.begin();
                    });
  }

  void make_it_a_next_try(Order& order) {
    const auto previous = std::ranges::find_if(orders_, [&](const Order& other) {
      return other.job != 0 && !other.is_delivered && !other.is_unwanted &&
             other.artist() == order.artist();
    });
    if (previous == orders_.end()) return;
    order.supersedes = previous->job;
    previous->is_unwanted = true;
  }

  // Unless memory is meant to be tight, it is one that any worker could hold alone.
  const ToyScene& choose_scene(uint32_t artist) {
    if (scenario_.is_cramped) return Crunch::scene();
    if (scenario_.is_tight) return toy_grove();
    if (scenario_.has_rivals) return toy_scenes().last(2)[artist % 2];
    if (artist == 0 && scenario_.generates_harbor) return toy_harbor();
    if (artist % 2 == 0 && scenario_.bakes) return toy_source();
    if (scenario_.has_flood) return toy_scenes().front();
    std::vector<const ToyScene*> fitting;
    for (const ToyScene& scene : toy_scenes()) {
      const uint64_t bytes = scene.index->geometry_bytes() + bytes_when_empty(*scene.index);
      if (bytes <= MemoryBudget(scenario_.memory, Hardware::kMaxThreads).scene)
        fitting.push_back(&scene);
    }
    FERRY_ASSERT(!fitting.empty());
    return *workload_.one_of(fitting);
  }

  void watch_farm() {
    pb::ApiRequest request;
    request.mutable_farm();
    operator_.ask(nullptr, request, [this](const Exchange& exchange) {
      const pb::FarmInfo& seen = exchange.response.farm();
      if (exchange.is_ok()) {
        sightings_.note(Sighting::kTakeover, status_.term() != 0 && seen.term() > status_.term());
        for (const pb::SceneInfo& scene : seen.scenes())
          sightings_.note(Sighting::kShortOfCopies,
                          scene.held() && scene.regions_short_of_copies() > 0);
        status_ = seen;
      }
      if (glances_.chance(0.2f)) operator_.switch_coordinator();
      // Draws could miss the leader for ever. A real client tries the coordinators in turn.
      if (status_.term() == 0 && timeline_.now() > kTimeToForm / 2) {
        const std::vector<Machine*> all = farm_.remaining(Machine::Role::kCoordinator);
        operator_.turn_to(*all[turns_of_the_operator_++ % all.size()]);
      }
      timeline_.after(glances_.between(200ms, 1s), [this] { watch_farm(); });
    });
  }

  void witness(const Exchange& exchange) {
    if (exchange.order != nullptr && exchange.order->is_discarded) return;
    for (const auto& promise : promises_) promise->witness(exchange);
    const pb::JobInfo* job = exchange.job();
    const std::string whose = exchange.order != nullptr ? exchange.order->key : "";
    if (exchange.response.scene().held())
      nemesis_.tempt("the push of " + whose);
    else if (job != nullptr && exchange.request.has_submit())
      nemesis_.tempt("the submit of " + whose);
    else if (job != nullptr && has_ended(*job))
      nemesis_.tempt("the end of " + whose);
    sightings_.note(Sighting::kHarbor,
                    exchange.request.push().name() == "harbor" && exchange.response.scene().held());
    if (exchange.is_ok() && exchange.request.bake().work().chunks_size() > 0)
      nemesis_.aim_at_bakers();
    for (const pb::BakeOutcome& outcome : exchange.response.outcomes()) {
      sightings_.note(exchange.request.has_find_baked() ? Sighting::kReceipt
                      : outcome.has_part()              ? Sighting::kBakedTask
                                                        : Sighting::kFailedTask);
    }
    if (job == nullptr) return;
    note_useful_rays(*job, exchange.order->shot);
    sightings_.note(Sighting::kShortOfMemory,
                    job->reason().find("short of memory") != std::string::npos);
    sightings_.note(Sighting::kTurn, job->reason().find("its turn") != std::string::npos);
    sightings_.note(Sighting::kHop, job->counters().hops() > 0);
    sightings_.note(Sighting::kReplica, job->counters().replica_bytes() > 0);
    sightings_.note(Sighting::kFetchedPage, job->counters().texture_bytes() > 0);
    sightings_.note(Sighting::kRetry, job->counters().retried_paths() > 0);
    sightings_.note(Sighting::kReturn, job->counters().returned_rays() > 0);
    sightings_.note(Sighting::kShedding, job->counters().shed_paths() > 0);
    sightings_.note(Sighting::kReuse, job->counters().reused_rays() > 0);
    sightings_.note(Sighting::kSteal, job->counters().stolen_paths() > 0);
    sightings_.note(Sighting::kSpeculation, job->counters().speculated_paths() > 0);
  }

  void note_useful_rays(const pb::JobInfo& job, const Shot& shot) {
    const pb::JobCounters& counters = job.counters();
    const auto rays =
        static_cast<int64_t>(counters.rays() - counters.retried_paths() * path_credit(0, shot));
    rays_traced_[job.job()] = max(rays_traced_[job.job()], counters.rays());
    int64_t& most = useful_rays_.try_emplace(job.job(), rays).first->second;
    if (rays > most) ++new_highs_;
    most = max(most, rays);
  }

  std::string missing_workers() {
    const size_t up = std::ranges::count_if(status_.workers(), &pb::WorkerInfo::up);
    const size_t all = farm_.remaining(Machine::Role::kWorker).size();
    return up == all ? "" : fmt::format("{} of {} workers are up. ", up, all);
  }

  std::string stray_chunk() {
    for (const Machine* worker : farm_.remaining(Machine::Role::kWorker)) {
      if (!worker->disk.list("chunks").empty()) return worker->name + " keeps chunks of a source. ";
    }
    return {};
  }

  // It rises when an artist finishes, a count rises, or rays are traced that have not been thrown
  // away. Rays of units that are finished and never counted also raise it.
  double progress() const {
    double sum = static_cast<double>(std::ranges::count_if(artists_, &Artist::is_satisfied));
    sum += static_cast<double>(new_highs_);
    for (const pb::JobInfo& job : status_.jobs()) sum += job.progress();
    return sum;
  }

  std::string unsatisfied_artist() const {
    const auto artist = std::ranges::find_if_not(artists_, &Artist::is_satisfied);
    return artist == artists_.end() ? "" : artist->describe();
  }

  // A blob with no copy at all is excused, because only a new push can restore it. So is whatever
  // needs it: the tiles traced from it, or all that an index names.
  std::string missing_copy() const {
    for (const Order& order : orders_) {
      if (order.is_discarded) continue;
      const bool has_index = farm_.survives(Ledger::blob(order.scene.index->id()));
      bool can_trace = true;
      for (const BlobId& id : order.blobs()) {
        can_trace = can_trace && farm_.survives(Ledger::blob(id));
        if (!has_index && !order.files.all().contains(id)) continue;
        if (farm_.survives(Ledger::blob(id)) && !farm_.is_safe(Ledger::blob(id)))
          return fmt::format("blob {} of {} is only on {}", id.hex(), order.key,
                             farm_.holders(Ledger::blob(id)));
      }
      for (uint32_t tile = 0; !order.is_unwanted && tile < film_tiles(order.shot.window()).count();
           ++tile) {
        const Ledger::Item state = Ledger::tile_state(order.job, tile, order.shot.samples);
        if ((can_trace || farm_.survives(state)) && !farm_.is_safe(state))
          return fmt::format("tile {} of job {} is only on {}", tile, order.job,
                             farm_.holders(state));
      }
    }
    return {};
  }

  const Scenario& scenario_;
  Sightings sightings_;
  Timeline timeline_;
  RandomStream workload_ = timeline_.story_stream("workload");
  RandomStream glances_ = timeline_.timing_stream("the operator's glances");
  Farm farm_;
  Nemesis nemesis_;
  Client operator_;
  pb::FarmInfo status_;                       // As the operator last saw it.
  std::map<uint32_t, int64_t> useful_rays_;   // The most that each job has shown since the healing.
  std::map<uint32_t, uint64_t> rays_traced_;  // By job.
  uint64_t new_highs_ = 0;
  size_t turns_of_the_operator_ = 0;
  std::deque<Order> orders_;
  std::deque<Artist> artists_;
  std::optional<Lighter> lighter_;
  Wrangler wrangler_;
  Janitor janitor_;
  Hoarder hoarder_{timeline_, farm_};
  std::vector<std::unique_ptr<Promise>> promises_;
};

}  // namespace

Outcome simulate(const Scenario& scenario, bool verbose) {
  return Simulation(scenario, verbose).run();
}

}  // namespace ferry::simulator
