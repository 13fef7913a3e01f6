#include "coordinator/membership/chores.h"

namespace ferry {
namespace {

constexpr size_t kMostGateways = 64;

std::vector<WorkerNumber> those_to_spare(std::span<const Member> members, const auto& is_unable) {
  std::vector<WorkerNumber> unable;
  bool has_another = false;
  for (const Member& member : members) {
    if (member.is_up() && is_unable(member)) {
      unable.push_back(static_cast<WorkerNumber>(member.record.number()));
    } else {
      has_another |= member.standing >= Standing::kRelieved;
    }
  }
  if (!has_another) unable.clear();
  return unable;
}

}  // namespace

void Chores::hear(const pb::TakeRoll& roll, Instant now) {
  if (roll.gateway().empty()) return;
  if (gateways_.size() < kMostGateways || gateways_.contains(roll.gateway()))
    gateways_[roll.gateway()] = {now, {roll.silent().begin(), roll.silent().end()}};
}

bool Chores::reaches_no_gateway(const Member& member) const {
  return !gateways_.empty() && std::ranges::all_of(gateways_, [&](const auto& entry) {
    return entry.second.silent.contains(member.record.address());
  });
}

bool Chores::review(std::span<const Member> members, bool store_works, Instant now) {
  std::erase_if(gateways_,
                [&](const auto& entry) { return now - entry.second.last_heard > kLeastSilence; });
  const auto up = std::ranges::count_if(members, &Member::is_up);
  std::vector<WorkerNumber> storeless;
  if (store_works) storeless = those_to_spare(members, std::mem_fn(&Member::lacks_the_store));
  // If they are most, the leader's probe is given time to find the store at fault.
  if (2 * std::ssize(storeless) <= up) {
    most_lack_the_store_since_.reset();
  } else {
    if (!most_lack_the_store_since_) most_lack_the_store_since_ = now;
    if (now - *most_lack_the_store_since_ < kReportDelay) storeless = spared(Chore::kStore);
  }
  // Chunks can go elsewhere at no cost, so one missed ping will do, unless its gateway is at fault.
  const auto misses_chunks = [&](const Member& member) {
    const auto is_silent_to = [&](const auto& entry) {
      const std::set<std::string>& silent = entry.second.silent;
      return silent.contains(member.record.address()) && 2 * std::ssize(silent) <= up;
    };
    return member.has(pb::WorkerInfo::SLOW_LINK) || reaches_no_gateway(member) ||
           std::ranges::any_of(gateways_, is_silent_to);
  };
  // Tiles move only for a silence that no load explains: it lasts, while heartbeats come in time.
  last_reached_a_gateway_.resize(members.size(), now);
  const auto misses_the_gateways = [&](const Member& member) {
    Instant& last_reached = last_reached_a_gateway_[member.record.number()];
    if (!reaches_no_gateway(member)) last_reached = now;
    return member.has(pb::WorkerInfo::SLOW_LINK) ||
           member.last_heard - std::max(last_reached, member.long_silence_ended) >= kRepairDelay;
  };
  const decltype(spared_) before = std::move(spared_);
  spared_ = {those_to_spare(members, misses_chunks), those_to_spare(members, misses_the_gateways),
             std::move(storeless)};
  return spared_ != before;
}

}  // namespace ferry
