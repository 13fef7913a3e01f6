#include "coordinator/membership/lag_finder.h"

#include <algorithm>

namespace ferry {
namespace {

constexpr double kLoadMemory = 1;  // In seconds, as are the waits.
constexpr double kLeastSuspectWait = 0.15;
constexpr double kGainToReturn = 1.4;
constexpr double kSinkingOfTheMark = 0.995;  // With each trial, which halves it in ten minutes.
constexpr uint32_t kRounds = 3;
constexpr int kMostCasesAtOnce = 8;
constexpr size_t kWorkersInATrial = 4;

Quarantine::Cause cause_of(Device device) {
  return device == Device::kLink ? pb::WorkerInfo::SLOW_LINK : pb::WorkerInfo::SLOW_DISK;
}

// How many times the median worker's wait is suspect. A connection has two ends, so on a small farm
// the waits of a slow link are much of the others' too.
double suspect_ratio(Device device) { return device == Device::kLink ? 1.5 : 4; }

// How many times as fast another must be. A link's trial shares the leader's own link, and shows
// little of what a sound link could carry.
double most_slowness(Device device) { return device == Device::kLink ? 2 : 3; }

double take_growth(uint64_t& total, uint64_t next) {
  return static_cast<double>(next - min(next, std::exchange(total, next)));
}

}  // namespace

void LagFinder::hear(WorkerNumber worker, const pb::Heartbeat& heartbeat) {
  loads_.resize(members_.size());
  Load& own = loads_[worker];
  own.last_disk_wait = seconds(1ms * heartbeat.disk_wait_ms());
  own.disk_moved += take_growth(own.disk_bytes, heartbeat.disk_bytes()) / kLoadMemory;
  own.sent += take_growth(own.network_bytes, heartbeat.network_bytes()) / kLoadMemory;
  for (const pb::Congestion& link : heartbeat.congestion()) {
    if (link.peer() >= members_.size()) continue;
    loads_[link.peer()].received += static_cast<double>(link.bytes()) / kLoadMemory;
    // Nobody answers for the waits of a peer that has been found at fault.
    if (!members_[worker].is_in_service() || !members_[link.peer()].is_in_service()) continue;
    const double wait = seconds(1ms * link.wait_ms()) * seconds(kWaitSamplePeriod) / kLoadMemory;
    own.link_wait += wait;
    loads_[link.peer()].link_wait += wait;
  }
}

void LagFinder::forget(WorkerNumber worker) {
  if (worker < loads_.size()) loads_[worker] = {};
}

void LagFinder::age_loads() {
  const double elapsed = seconds(runtime_.now() - aged_at_);
  aged_at_ = runtime_.now();
  const double kept = kLoadMemory / (kLoadMemory + elapsed);
  loads_.resize(members_.size());
  for (Load& load : loads_) {
    for (double* figure : {&load.link_wait, &load.sent, &load.received, &load.disk_moved})
      *figure *= kept;
    load.disk_wait = kept * load.disk_wait + (1 - kept) * load.last_disk_wait;
  }
}

LagFinder::Key LagFinder::key_of(Device device, const Member& member) {
  return {device, device == Device::kLink ? member.machine : std::to_string(member.volume)};
}

// A trial of a worker that is frozen, or whose disk refuses writes, would say nothing of its speed.
bool LagFinder::can_be_tried(Device device, const Member& member) const {
  return (member.is_up() || member.standing == Standing::kQuarantined) &&
         !(device == Device::kDisk && member.cannot_write) &&
         runtime_.now() - member.last_heard < kLeastSilence / 2;
}

LagFinder::Workers LagFinder::workers_of(const Key& key) const {
  Workers workers;
  for (const Member& member : members_) {
    if (!member.record.forgotten() && key_of(key.first, member) == key)
      workers.push_back(member.number());
  }
  return workers;
}

double LagFinder::wait_of(Device device, const Workers& workers) const {
  double sum = 0;
  for (const WorkerNumber worker : workers) {
    if (worker < loads_.size())
      sum += device == Device::kLink ? loads_[worker].link_wait : loads_[worker].disk_wait;
  }
  return sum / static_cast<double>(workers.size());
}

// A link's trial goes both ways, so it is compared with the way that carries more.
double LagFinder::carried_by(Device device, const Workers& workers) const {
  Load sum;
  for (const WorkerNumber worker : workers) {
    sum.sent += loads_[worker].sent;
    sum.received += loads_[worker].received;
    sum.disk_moved += loads_[worker].disk_moved;
  }
  return device == Device::kLink ? max(sum.sent, sum.received) : sum.disk_moved;
}

bool LagFinder::is_trying_the_link_of(const Member& member) const {
  const auto found = cases_.find(key_of(Device::kLink, member));
  return !member.lags() && found != cases_.end() &&
         (found->second.is_under_way || found->second.rounds > 0);
}

double LagFinder::link_wait_of(const Member& member) const {
  const double wait = wait_of(Device::kLink, workers_of(key_of(Device::kLink, member)));
  return wait >= kLeastSuspectWait ? wait : 0;
}

void LagFinder::review(bool is_overloaded) {
  age_loads();
  // A full disk passes no trial, and is given no tiles anyway.
  for (Member& member : members_) {
    if (member.has(pb::WorkerInfo::SLOW_DISK) && member.cannot_write) member.quarantine.reset();
  }
  for (const Device device : {Device::kLink, Device::kDisk}) {
    if (device == Device::kLink || !is_overloaded) look_for_suspects(device);
    for (const Member& member : members_) {
      if (member.has(cause_of(device))) try_again(key_of(device, member));
    }
  }
  // A case lapses if it is not taken up when its next round is due.
  std::erase_if(cases_, [&](const auto& entry) {
    return !entry.second.is_under_way && runtime_.now() >= entry.second.next_round;
  });
}

void LagFinder::look_for_suspects(Device device) {
  const auto waits_long = [&](const Load& load) {
    return (device == Device::kLink ? load.link_wait : load.disk_wait) >= kLeastSuspectWait;
  };
  if (std::ranges::none_of(loads_, waits_long)) return;
  std::map<Key, Workers> devices;
  size_t running = 0;
  size_t lagging = 0;
  for (const Member& member : members_) {
    if (!can_be_tried(device, member)) continue;
    ++running;
    if (member.lags()) ++lagging;
    if (!member.quarantine) devices[key_of(device, member)].push_back(member.number());
  }
  std::vector<std::pair<double, WorkerNumber>> ranking;
  for (const auto& [key, workers] : devices) {
    const double wait = wait_of(device, workers);
    for (const WorkerNumber worker : workers) ranking.emplace_back(wait, worker);
  }
  if (ranking.empty()) return;
  std::ranges::sort(ranking);
  const double usual = ranking[(ranking.size() - 1) / 2].first;
  const double limit = max(kLeastSuspectWait, suspect_ratio(device) * usual);
  const auto first_suspect = std::ranges::lower_bound(ranking, std::pair(limit, WorkerNumber{0}));
  const auto sound = static_cast<size_t>(first_suspect - ranking.begin());
  auto under_way = std::ranges::count_if(cases_, [](auto& one) { return one.second.is_under_way; });
  for (size_t rank = ranking.size(); rank > sound && under_way < kMostCasesAtOnce; --rank) {
    const Key key = key_of(device, members_[ranking[rank - 1].second]);
    const Workers& workers = devices.at(key);
    // What more than a third of the farm has is no fault.
    if (3 * (lagging + workers.size()) > running) continue;
    if (const Case& found = cases_[key]; found.is_under_way || runtime_.now() < found.next_round)
      continue;
    // A trial of a worker on the leader's own machine uses no network, and is no measure for
    // others.
    Workers others;
    for (const auto& entry : std::span(ranking).first(sound)) {
      const std::string& machine = members_[entry.second].machine;
      if (machine == members_[workers.front()].machine ||
          !endpoint_.transport().address().starts_with(machine + ':'))
        others.push_back(entry.second);
    }
    if (others.empty()) continue;
    const Member& another = members_[others[runtime_.random() % others.size()]];
    try_a_suspect(key, workers, devices.at(key_of(device, another)));
    ++under_way;
  }
}

void LagFinder::try_out(Device device, const Workers& workers, std::function<void(double)> done) {
  std::vector<Address> addresses;
  for (const WorkerNumber worker : std::span(workers).first(min(workers.size(), kWorkersInATrial)))
    addresses.push_back(members_[worker].record.address());
  run_trial(endpoint_, device, std::move(addresses), lifetime_.guard(std::move(done)));
}

void LagFinder::try_a_suspect(const Key& key, const Workers& workers, const Workers& others) {
  cases_[key].is_under_way = true;
  const auto results = std::make_shared<std::pair<double, double>>();
  const Runtime::Task count_one =
      countdown(2, [this, key, results] { judge(key, results->first, results->second); });
  // The average may lag behind a load that has just begun, or has just ended.
  try_out(key.first, workers,
          [=, this, device = key.first, before = carried_by(key.first, workers)](double result) {
            results->first = result + max(before, carried_by(device, workers));
            count_one();
          });
  try_out(key.first, others, [results, count_one](double result) {
    results->second = result;
    count_one();
  });
}

void LagFinder::judge(const Key& key, double own, double of_another) {
  const Instant now = runtime_.now();
  Case& found = cases_.at(key);
  found.is_under_way = false;
  if (most_slowness(key.first) * own >= of_another || of_another < least_telling_result()) {
    found = {.next_round = now + (found.rounds == 0 ? kQuarantineTime : kReportDelay)};
    return;
  }
  if (found.rounds == 0 || of_another < found.least_of_the_others)
    found.least_of_the_others = of_another;
  if (++found.rounds < kRounds) return;

  const Workers workers = workers_of(key);
  for (const WorkerNumber worker : workers) {
    Member& member = members_[worker];
    if (member.quarantine) continue;
    const auto rate = [](double bytes) { return format_size(static_cast<uint64_t>(bytes)); };
    member.quarantine.emplace(
        cause_of(key.first),
        fmt::format("the {} of its machine {} is slow: it moved {} a second, and others {} or more",
                    key.first == Device::kLink ? "link" : "disk", member.machine, rate(own),
                    rate(found.least_of_the_others)),
        now);
    member.quarantine->pass_mark =
        kGainToReturn * found.least_of_the_others / most_slowness(key.first);
    runtime_.warn("worker {} is put in quarantine: {}", LogField("worker", member.record.name()),
                  member.quarantine->why);
  }
  found = {.next_round = now + kQuarantineTime};
}

void LagFinder::try_again(const Key& key) {
  if (const Case& found = cases_[key]; found.is_under_way || runtime_.now() < found.next_round)
    return;
  const Quarantine::Cause cause = cause_of(key.first);
  Workers workers = workers_of(key);
  std::erase_if(workers, [&](WorkerNumber worker) {
    const Member& member = members_[worker];
    return !member.has(cause) || !can_be_tried(key.first, member) ||
           endpoint_.transport().backlog(member.record.address()) > 0;
  });
  if (workers.empty()) {
    cases_[key].next_round = runtime_.now() + kUpkeepPeriod;
    return;
  }
  cases_[key].is_under_way = true;
  try_out(key.first, workers, [this, key, cause](double result) {
    Case& found = cases_.at(key);
    found.is_under_way = false;
    ++found.rounds;
    for (const WorkerNumber worker : workers_of(key)) {
      Member& member = members_[worker];
      if (!member.has(cause)) continue;
      double& mark = member.quarantine->pass_mark;
      if (result < mark) {
        mark *= kSinkingOfTheMark;
        found = {.next_round = runtime_.now() + kQuarantineTime};
      } else if (found.rounds == kRounds) {
        member.quarantine.reset();
      }
    }
    if (found.rounds == kRounds) found = {};
  });
}

}  // namespace ferry
