#include "worker/status/job_profiles.h"

#include <algorithm>

#include "protocol/api/time_spent.h"

namespace ferry {
namespace {

// Sets each field of `message` to `now` minus `before`. The fields are in the arrays' order.
void set_differences(std::span<const double> now, std::span<const double> before,
                     google::protobuf::Message& message) {
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  FERRY_ASSERT(std::ssize(now) == type.field_count());
  for (int i = 0; i < type.field_count(); ++i)
    message.GetReflection()->SetDouble(&message, type.field(i), now[i] - before[i]);
}

auto hottest(const std::unordered_map<uint32_t, uint64_t>& visits) {
  std::vector<std::pair<uint32_t, uint64_t>> regions(min(visits.size(), JobProfiles::kHotRegions));
  std::partial_sort_copy(visits.begin(), visits.end(), regions.begin(), regions.end(),
                         [](const auto& a, const auto& b) {
                           return a.second != b.second ? a.second > b.second : a.first < b.first;
                         });
  return regions;
}

}  // namespace

void JobProfiles::charge(std::span<const uint32_t> jobs, Instant now, const Runtime::Usage& usage,
                         const WaitSeconds& waits) {
  pb::TimeSpent spent;
  set_differences(usage.activities, last_usage_.activities, *spent.mutable_working());
  set_differences(waits, last_waits_, *spent.mutable_waiting());
  // The extra microsecond makes jobs share equally a period in which none of them had a turn.
  Duration turns{};
  for (const uint32_t job : jobs) turns += profiles_[job].unshared += 1us;
  for (const uint32_t job : jobs) {
    Profile& profile = profiles_[job];
    const double share = seconds(std::exchange(profile.unshared, {})) / seconds(turns);
    add_seconds(spent, share, profile.sampled);
    profile.cpu_seconds += share * (usage.cpu_seconds - last_usage_.cpu_seconds);
    profile.thread_seconds += share * threads_ * seconds(now - last_charged_);
  }
  last_charged_ = now;
  last_usage_ = usage;
  last_waits_ = waits;

  for (auto& [job, profile] : profiles_) {
    if (profile.visits.size() <= kHotRegions || std::ranges::count(jobs, job) > 0) continue;
    const auto kept = hottest(profile.visits);
    profile.visits = Visits(kept.begin(), kept.end());
  }
}

// Most regions get a few of a turn's visits, and could never be among the hottest.
void JobProfiles::count_visits(uint32_t job, std::span<const RegionVisits> of_a_turn) {
  constexpr uint64_t kLeastShare = 512;
  Profile& profile = profiles_[job];
  uint64_t all = 0;
  for (const RegionVisits& visits : of_a_turn) all += visits.count;
  profile.all_visits += all;
  for (const auto [region, count] : of_a_turn) {
    if (count * kLeastShare >= all) profile.visits[region] += count;
  }
}

pb::JobProfile JobProfiles::report(uint32_t job) const {
  pb::JobProfile report;
  const auto found = profiles_.find(job);
  if (found == profiles_.end()) return report;
  const Profile& profile = found->second;

  pb::TimeSpent& time = *report.mutable_time() = profile.sampled;
  const double unsampled = max(0.0, profile.cpu_seconds - total_seconds(time.working()));
  time.mutable_working()->set_other(time.working().other() + unsampled);
  time.set_held_up(max(0.0, profile.thread_seconds - total_seconds(time)));

  report.set_visits(profile.all_visits);
  for (const auto& [region, visits] : hottest(profile.visits)) {
    report.add_hot_regions(region);
    report.add_hot_visits(visits);
  }
  return report;
}

}  // namespace ferry
