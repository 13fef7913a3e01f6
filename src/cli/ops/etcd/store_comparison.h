#pragma once

#include <span>

#include "cli/ops/etcd/member.h"

namespace ferry {

// Whether a member's store differs from one that both others agree on. etcd's log has checksums,
// but its store has none. And if the others went on from an old disk, they may have reused a term,
// after which Raft mistakes different logs for the same. Silence proves nothing, so the answer is
// false unless all three serve.
bool is_outvoted(const EtcdMember& member, std::span<const EtcdMember> others);

// The id of their cluster, if both members serve in the same one.
std::optional<uint64_t> cluster_served_by(std::span<const EtcdMember> members);

// Whether a log that ends there is more up to date than those of the two others, which serve. No
// log of their own history can be, and Raft would let it overwrite theirs.
bool is_ahead_of(LogEnd end, std::span<const EtcdMember> others);

}  // namespace ferry
