#include "simulator/scripted/scripted_worker.h"

#include "worker/status/job_profiles.h"

namespace ferry::simulator {
namespace {

constexpr Duration kWorkPeriod = 100ms;

// Figures of the size that a real worker reports.
void add_account(uint64_t work, pb::JobReport& report) {
  pb::JobCounters& counters = *report.mutable_counters();
  for (int i = 0; i < pb::JobCounters::descriptor()->field_count(); ++i) {
    const auto* field = pb::JobCounters::descriptor()->field(i);
    pb::JobCounters::GetReflection()->SetUInt64(&counters, field, 10'000 * (work + 1));
  }
  pb::JobProfile& profile = *report.mutable_profile();
  profile.mutable_time()->mutable_working()->set_tracing(1);
  profile.mutable_time()->mutable_waiting()->set_for_rays(1);
  for (uint32_t hot = 0; hot < JobProfiles::kHotRegions; ++hot) {
    profile.add_hot_regions(1000 + hot);
    profile.add_hot_visits(100'000 * (work + 1));
  }
}

}  // namespace

ScriptedWorker::ScriptedWorker(Script& script, const std::string& name, const std::string& domain)
    : script_(script),
      options_{name, domain, script.coordinators, 15 * kGigabyte, 4},
      process_(script.timeline, hardware_, 0, [](const std::string&) {}),
      transport_(script.timeline, script.network, process_, name),
      ledger_(script.timeline),
      disk_(script.timeline, ledger_, 0),
      unused_store_(disk_),
      blobs_(script.content),
      endpoint_(
          process_, transport_,
          {[this](const pb::Request& request, const Endpoint::Respond& respond) {
             respond(blobs_.serve(request));
           },
           [this](const pb::Envelope& notice) { link_.receive(notice.from(), notice.plan()); }}),
      context_{options_, process_, endpoint_, unused_store_, {options_.memory, options_.threads}},
      link_(context_, {[this](const pb::Plan& plan) { apply(plan); },
                       [this](pb::Heartbeat& heartbeat) {
                         reports_in_this_heartbeat_ = 0;
                         heartbeat.set_blob_changes(blobs_.changes());
                         heartbeat.set_free_bytes(1000 * kGigabyte);
                         heartbeat.set_volume(hash_text(options_.name));
                         *heartbeat.mutable_library_mark() = mark_;
                       },
                       [this](const std::string& scene) { return blobs_.report(scene); },
                       [this](JobId job) { return report(job); },
                       [this] {
                         for (const JobId job : jobs_.all()) link_.defer_job(job);
                         for (const auto& entry : films_) link_.touch_job(entry.first);
                       }}) {
  lifetime_.every(process_, kWorkPeriod, [this] { work(); });
}

ScriptedWorker::~ScriptedWorker() { script_.running.erase(number()); }

void ScriptedWorker::take_finished_jobs() {
  has_finished_jobs_ = true;
  for (const JobId job : script_.finished) jobs_.add_stored(job);
}

void ScriptedWorker::apply(const pb::Plan& plan) {
  context_.cluster.number = static_cast<WorkerNumber>(plan.number());
  script_.running[number()] = this;
  if (plan.has_live_workers()) apply(plan.live_workers(), plan.since() == 0);
  if (plan.has_library_mark()) mark_ = plan.library_mark();
  if (plan.has_job_list()) {
    for (const JobId job : jobs_.apply(plan.job_list()).closed) films_.erase(job);
  }
  for (const pb::ScenePlan& scene : plan.scenes()) {
    blobs_.apply(scene);
    link_.touch_scene(scene.index().id());
  }
  for (const pb::JobPlan& job : plan.jobs()) apply(job);
}

void ScriptedWorker::apply(const pb::LiveWorkers& live_workers, bool is_whole) {
  auto& peers = context_.cluster.live_workers;
  const auto before = peers.size();
  if (is_whole) peers.clear();
  for (const uint32_t gone : live_workers.gone()) peers.erase(static_cast<WorkerNumber>(gone));
  for (const pb::Peer& peer : live_workers.peers()) peers[static_cast<WorkerNumber>(peer.number())];
  if (peers.size() >= before) return;
  tally_.peers_lost += before - peers.size();
  tally_.last_loss_heard = script_.timeline.now();
}

void ScriptedWorker::apply(const pb::JobPlan& plan) {
  jobs_.add_planned(plan.job());
  Film& film = films_[plan.job()];
  const bool was_traced = film.is_traced;
  film.samples = plan.samples();
  film.is_traced = plan.tracing();
  if (was_traced && !film.is_traced) ++tally_.frames_stopped;
  const auto count_own = [&](const auto& tiles, const auto& except) {
    return std::ranges::count_if(tiles, [&](const auto& entry) {
      const auto other = except.find(entry.first);
      return entry.second.duty() == pb::TilePlan::FIRST &&
             (other == except.end() || other->second.duty() != pb::TilePlan::FIRST);
    });
  };
  std::map<uint32_t, pb::TilePlan> before;
  if (!plan.amends_tiles()) before.swap(film.tiles);
  for (const pb::TilePlan& tile : plan.tiles()) {
    film.tiles[tile.tile()] = tile;
    if (tile.duty() != pb::TilePlan::NONE && tile.best() > highest(plan.job(), tile.tile()))
      keep(plan.job(), tile.tile(), tile.best());
    const auto states = states_.find(plan.job());
    if (states == states_.end()) continue;
    const auto first = states->second.lower_bound({tile.tile(), 0});
    const auto last =
        states->second.lower_bound({tile.tile(), tile.recorded() + (tile.is_spare() ? 1 : 0)});
    if (first != last) link_.touch_job(plan.job());
    states->second.erase(first, last);
  }
  if (was_traced && film.is_traced && !plan.amends_tiles())
    tally_.duty_changes += count_own(before, film.tiles) + count_own(film.tiles, before);
}

void ScriptedWorker::work() {
  if (const auto scene = blobs_.copy_a_region()) link_.touch_scene(*scene);
  units_due_ += script_.units_per_second * seconds(kWorkPeriod);
  while (units_due_ >= 1) {
    units_due_ -= 1;
    finish_a_unit();
  }
  if (process_.now() - last_second_ < 1s) return;
  last_second_ = process_.now();
  std::vector<JobId> traced;
  for (const auto& [job, film] : films_) {
    if (film.is_traced) traced.push_back(job);
  }
  link_.offer_accounts(traced);
}

// The worker cycles through its tiles of all the frames.
void ScriptedWorker::finish_a_unit() {
  if (turns_.empty()) {
    for (const auto& [job, film] : films_) {
      for (const auto& entry : film.tiles) turns_.emplace_back(job, entry.first);
    }
  }
  while (!turns_.empty()) {
    const auto [job, tile] = turns_.front();
    turns_.pop_front();
    const auto film = films_.find(job);
    if (film == films_.end() || !film->second.is_traced) continue;
    const auto plan = film->second.tiles.find(tile);
    if (plan == film->second.tiles.end() || plan->second.duty() != pb::TilePlan::FIRST) continue;
    if (highest(job, tile) < film->second.samples) return finish_a_unit_of(job, tile);
  }
}

void ScriptedWorker::finish_a_unit_of(JobId job, uint32_t tile) {
  const Film& film = films_.at(job);
  const uint32_t samples = highest(job, tile);
  keep(job, tile, unit_end(samples, film.samples));
  const auto partner =
      script_.running.find(static_cast<WorkerNumber>(film.tiles.at(tile).partner()));
  if (partner != script_.running.end())
    partner->second->keep(job, tile, unit_end(samples, film.samples));
}

void ScriptedWorker::keep(JobId job, uint32_t tile, uint32_t samples) {
  states_[job].emplace(tile, samples);
  link_.touch_job(job);
}

uint32_t ScriptedWorker::highest(JobId job, uint32_t tile) const {
  if (script_.finished.contains(job)) {
    const bool is_here = states_of(job).contains({tile, script_.finished_samples});
    return is_here ? script_.finished_samples : 0;
  }
  const auto states = states_.find(job);
  if (states == states_.end()) return 0;
  const auto after = states->second.lower_bound({tile + 1, 0});
  if (after == states->second.begin() || std::prev(after)->first != tile) return 0;
  return std::prev(after)->second;
}

std::set<std::pair<uint32_t, uint32_t>> ScriptedWorker::states_of(JobId job) const {
  std::set<std::pair<uint32_t, uint32_t>> states;
  if (states_.contains(job)) states = states_.at(job);
  if (has_finished_jobs_ && script_.finished.contains(job)) {
    for (const uint32_t tile : script_.finished_tiles(job, number()))
      states.emplace(tile, script_.finished_samples);
  }
  return states;
}

pb::JobReport ScriptedWorker::report(JobId job) {
  tally_.most_reports_in_a_heartbeat =
      max(tally_.most_reports_in_a_heartbeat, ++reports_in_this_heartbeat_);
  pb::JobReport report;
  report.set_job(job);
  uint64_t work = 0;
  for (const auto& [tile, samples] : states_of(job)) {
    report.add_tiles(tile);
    report.add_samples(samples);
    work += samples;
  }
  const auto film = films_.find(job);
  const bool is_traced = film != films_.end() && film->second.is_traced;
  const uint32_t accounted = jobs_with_accounts(context_.cluster.live_workers.size());
  const std::set<JobId>& all = jobs_.all();
  if (is_traced ? link_.wants_accounts()
                : all.size() <= accounted || job >= *std::prev(all.end(), accounted))
    add_account(work, report);
  if (!is_traced) return report;
  for (const auto& [tile, plan] : film->second.tiles) {
    if (plan.duty() != pb::TilePlan::FIRST) continue;
    if (!link_.awaits_first_plan()) continue;
    report.add_own_tiles(tile);
    report.add_partners(plan.partner());
  }
  return report;
}

}  // namespace ferry::simulator
