#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Runs at the holder of a blob or a texture page, and arranges the workers that want it into a
// binary tree, in the order in which they ask. The holder is the root, and each worker fetches from
// its parent, so the data reaches n workers in log n steps.
//
// Only the first asker of each failure domain joins that tree. The others form a binary tree below
// it, so the data enters each machine or rack once. Nobody sends it out of a domain more than
// twice, nor more than twice within one.
//
// A tree that nobody has joined lately is forgotten, since its members may have dropped the data.
class ReferralTree {
 public:
  // Once the trees take `memory` bytes, askers are still referred but are no longer added.
  explicit ReferralTree(uint64_t memory, Duration lifetime = 2s)
      : memory_(memory), lifetime_(lifetime) {}

  // Adds the asker, and returns its ancestors, the parent first. The holder is left out. `key` is a
  // hash that names the data. An asker with no `domain` is alone in one.
  std::vector<WorkerNumber> refer(uint64_t key, WorkerNumber asker, Instant now,
                                  std::string_view domain = {});

 private:
  struct Member {
    WorkerNumber worker;
    uint16_t domain : 15;  // A hash. A collision only makes the data go further.
    uint16_t is_first_of_domain : 1;
  };
  struct Crowd {
    std::vector<Member> askers;
    Instant last_joined;
  };

  void forget_old(Instant now);

  const uint64_t memory_;
  const Duration lifetime_;
  std::map<uint64_t, Crowd> crowds_;
  uint64_t members_ = 0;
  Instant last_swept_;
};

}  // namespace ferry
