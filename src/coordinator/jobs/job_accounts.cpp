#include "coordinator/jobs/job_accounts.h"

#include "protocol/api/time_spent.h"
#include "protocol/stages.h"

namespace ferry {
namespace {

double fraction(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(max<uint64_t>(whole, 1));
}

// A worker's threads all wait for the scene together, at the start, so that wait shows when it was
// ready.
void add_timeline(const pb::JobRecord& record, std::vector<double> staging_seconds,
                  pb::Explanation::Timeline& timeline) {
  const auto since_submit = [&](double at) { return max(0.0, at - record.submitted_at()); };
  timeline.set_started(since_submit(record.started_at()));
  timeline.set_first_preview(since_submit(record.previewed_at()));
  timeline.set_nearly_done(since_submit(record.nearly_done_at()));
  timeline.set_ended(since_submit(record.ended_at()));
  if (staging_seconds.empty()) return;
  std::ranges::sort(staging_seconds);
  timeline.set_ready(timeline.started() + staging_seconds[staging_seconds.size() / 2]);
}

}  // namespace

void add_retries(const pb::JobCounters& counters, uint64_t paths, pb::Explanation& explanation) {
  // Nobody counts the finished pieces that are lost with a worker, but they show as a surplus.
  const uint64_t surplus = counters.finished_paths() - min(counters.finished_paths(), paths);
  const uint64_t discarded = max(counters.discarded_paths(), surplus);
  const uint64_t started = paths + counters.retried_paths() + discarded;
  explanation.set_retried_share(fraction(started - paths, started));
  pb::Explanation::Retries& retries = *explanation.mutable_retries();
  retries.set_shed(fraction(counters.shed_paths(), started));
  retries.set_lost_worker(fraction(counters.lost_worker_paths(), started));
  retries.set_dropped(fraction(counters.dropped_paths(), started));
  retries.set_untraceable(fraction(counters.untraceable_paths(), started));
  retries.set_timed_out(fraction(counters.timed_out_paths(), started));
  retries.set_discarded(fraction(discarded, started));
  explanation.set_returned_share(fraction(counters.returned_rays(), counters.hops()));
  explanation.set_reused_share(fraction(counters.reused_rays(), counters.rays()));
  pb::Explanation::Troubles& troubles = *explanation.mutable_troubles();
  troubles.set_broken_links(counters.broken_links());
  troubles.set_failed_dials(counters.failed_dials());
  troubles.set_late_messages(counters.late_messages());
  troubles.set_silent_pieces(counters.silent_pieces());
}

void JobAccounts::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (report.counters().cpu_microseconds() == 0 || summary_) return;
  const auto [entry, is_new] = accounts_.try_emplace(
      {worker, membership_[worker].record.session(), job_number(report.job())});
  const auto rise = [&, &before = entry->second.counters](auto counter) {
    const uint64_t now = (report.counters().*counter)();
    return static_cast<double>(now - min(now, (before.*counter)()));
  };
  const Effort added{1e-6 * rise(&pb::JobCounters::busy_microseconds),
                     rise(&pb::JobCounters::finished_paths), rise(&pb::JobCounters::rays),
                     rise(&pb::JobCounters::retried_paths), rise(&pb::JobCounters::hops)};
  effort_ += added;
  if (!is_new) unpaid_ += added;
  entry->second.counters = report.counters();
  entry->second.profile = report.profile();
}

void JobAccounts::summarize() {
  if (summary_) return;
  auto summary = std::make_unique<pb::JobInfo>();
  add_counters(*summary);
  summary_ = std::move(summary);
  accounts_.clear();
}

void JobAccounts::add_counters(pb::JobInfo& info) const {
  if (summary_) return info.MergeFrom(*summary_);
  pb::JobCounters& total = *info.mutable_counters();
  const google::protobuf::Reflection& fields = *pb::JobCounters::GetReflection();
  std::map<WorkerNumber, uint64_t> cpu;
  uint64_t peak = 0;
  for (const auto& [source, account] : accounts_) {
    const pb::JobCounters& counters = account.counters;
    for (int i = 0; i < pb::JobCounters::descriptor()->field_count(); ++i) {
      const auto* field = pb::JobCounters::descriptor()->field(i);
      fields.SetUInt64(&total, field,
                       fields.GetUInt64(total, field) + fields.GetUInt64(counters, field));
    }
    // An earlier stage's paths would seem to be paths of the frame that were traced twice.
    if (!is_a_frame(source.stage))
      total.set_finished_paths(total.finished_paths() - counters.finished_paths());
    cpu[source.worker] += counters.cpu_microseconds();
    peak = max(peak, counters.peak_bytes());
  }
  total.set_peak_bytes(peak);
  for (const auto& entry : cpu) {
    const double share = fraction(entry.second * cpu.size(), total.cpu_microseconds());
    info.set_busiest_over_mean(max(info.busiest_over_mean(), share));
  }
}

pb::Explanation JobAccounts::explain(const pb::JobRecord& record, uint64_t paths,
                                     const HeldScene& scene) const {
  pb::Explanation explanation;
  std::map<std::pair<WorkerNumber, uint32_t>, double> staging;  // By worker and session.
  for (const auto& [source, account] : accounts_) {
    const pb::TimeSpent& time = account.profile.time();
    add_seconds(time, 1, *explanation.mutable_time());
    staging[{source.worker, source.session}] +=
        time.waiting().for_scene() / max(membership_[source.worker].record.threads(), 1U);
  }
  std::vector<double> staging_seconds;
  for (const auto& entry : staging) staging_seconds.push_back(entry.second);
  add_timeline(record, std::move(staging_seconds), *explanation.mutable_timeline());
  *explanation.mutable_incidents() = record.incidents();
  pb::JobInfo totals;
  add_counters(totals);
  add_retries(totals.counters(), paths, explanation);
  add_workers(explanation);
  add_hot_regions(scene, explanation);
  return explanation;
}

void JobAccounts::add_workers(pb::Explanation& explanation) const {
  std::map<WorkerNumber, pb::Explanation::Worker> workers;
  for (const auto& [source, account] : accounts_) {
    pb::Explanation::Worker& worker = workers[source.worker];
    worker.set_name(membership_[source.worker].record.name());
    worker.set_is_slow(membership_.is_relieved(source.worker));
    worker.set_rays(worker.rays() + account.counters.rays());
    worker.set_hops(worker.hops() + account.counters.hops());
    add_seconds(account.profile.time(), 1, *worker.mutable_time());
  }
  std::vector<std::pair<double, WorkerNumber>> order;
  for (const auto& [number, worker] : workers)
    order.emplace_back(-total_seconds(worker.time().working()), number);
  std::ranges::sort(order);
  for (const auto& entry : order) *explanation.add_workers() = std::move(workers[entry.second]);
}

void JobAccounts::add_hot_regions(const HeldScene& scene, pb::Explanation& explanation) const {
  struct Heat {
    uint32_t region = 0;
    uint64_t visits = 0;
    std::set<WorkerNumber> tracers;
  };
  std::map<uint32_t, Heat> by_region;
  uint64_t all_visits = 0;
  for (const auto& [source, account] : accounts_) {
    const pb::JobProfile& profile = account.profile;
    all_visits += profile.visits();
    for (int i = 0; i < min(profile.hot_regions_size(), profile.hot_visits_size()); ++i) {
      if (profile.hot_regions(i) >= scene.record().regions()) continue;
      Heat& heat = by_region[profile.hot_regions(i)];
      heat.region = profile.hot_regions(i);
      heat.visits += profile.hot_visits(i);
      heat.tracers.insert(source.worker);
    }
  }
  std::vector<Heat> hottest;
  for (auto& entry : by_region) hottest.push_back(std::move(entry.second));
  std::ranges::stable_sort(hottest, std::greater(), &Heat::visits);
  hottest.resize(min(hottest.size(), kHotRegions));

  for (Heat& heat : hottest) {
    pb::Explanation::Region& region = *explanation.add_hot_regions();
    region.set_region(heat.region);
    region.set_share_of_visits(fraction(heat.visits, all_visits));
    for (const WorkerNumber holder : scene.holders(heat.region)) {
      region.add_holders(membership_[holder].record.name());
      heat.tracers.erase(holder);
    }
    region.set_replicas(static_cast<uint32_t>(heat.tracers.size()));
  }
}

}  // namespace ferry
