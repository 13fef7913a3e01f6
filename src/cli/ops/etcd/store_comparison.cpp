#include "cli/ops/etcd/store_comparison.h"

#include <algorithm>
#include <thread>

namespace ferry {
namespace {

constexpr std::chrono::milliseconds kTimeToSettle{500};

// A linearizable read has a revision no lower than any read before it.
bool is_out_of_step(const EtcdMember& member, std::span<const EtcdMember> others) {
  const std::optional<uint64_t> first = others.front().read_revision();
  const std::optional<uint64_t> second = others.back().read_revision();
  const std::optional<uint64_t> own = member.read_revision();
  if (!first || !second || !own) return false;
  return *own < std::min(*first, *second) || std::ranges::all_of(others, [&](const auto& other) {
    return other.read_revision().value_or(*own) < *own;
  });
}

// Each page is compared at a revision of its own, since history is soon dropped.
bool seems_outvoted(const EtcdMember& member, std::span<const EtcdMember> others) {
  if (is_out_of_step(member, others)) return true;
  for (std::string after;;) {
    const std::optional<uint64_t> revision = member.read_revision();
    if (!revision) return false;
    const std::optional<EtcdMember::Page> own = member.page_at(*revision, after);
    if (!own) return false;
    const std::optional<EtcdMember::Page> theirs = others.front().page_at(*revision, after);
    if (!theirs) return false;
    if (own != theirs) {
      const std::optional<EtcdMember::Page> third = others.back().page_at(*revision, after);
      if (own != third) return theirs == third;
    }
    if (own->last_key <= after) return false;
    after = own->last_key;
  }
}

}  // namespace

// A sound member that has just woken from a pause may give one stale read (etcd's issue 20418).
// Damage lasts.
bool is_outvoted(const EtcdMember& member, std::span<const EtcdMember> others) {
  if (!seems_outvoted(member, others)) return false;
  std::this_thread::sleep_for(kTimeToSettle);
  return seems_outvoted(member, others);
}

std::optional<uint64_t> cluster_served_by(std::span<const EtcdMember> members) {
  if (!std::ranges::all_of(members, &EtcdMember::is_running)) return std::nullopt;
  const std::optional<std::string> cluster = members.front().read_cluster();
  if (!cluster || cluster != members.back().read_cluster()) return std::nullopt;
  return std::stoull(*cluster);
}

// An entry that their leader has only just sent out is committed a moment later.
bool is_ahead_of(LogEnd end, std::span<const EtcdMember> others) {
  const auto is_behind = [&](const EtcdMember& other) {
    return other.committed().value_or(end) < end;
  };
  if (!std::ranges::all_of(others, is_behind)) return false;
  std::this_thread::sleep_for(kTimeToSettle);
  return std::ranges::all_of(others, is_behind);
}

}  // namespace ferry
