#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Runs at the holder of a blob or a texture page, and arranges the workers that want it into a
// binary tree, in the order in which they ask. The holder is the root, and each worker fetches from
// its parent. So nobody sends the data more than twice, and it reaches n workers in log n steps.
//
// A tree that nobody has joined lately is forgotten, since its members may have dropped the data.
class ReferralTree {
 public:
  // Once the trees take `memory` bytes, askers are still referred but are no longer added.
  explicit ReferralTree(uint64_t memory) : memory_(memory) {}

  // Adds the asker, and returns its ancestors, the parent first. The holder is left out. `key` is a
  // hash that names the data.
  std::vector<WorkerNumber> refer(uint64_t key, WorkerNumber asker, Instant now);

 private:
  struct Crowd {
    std::vector<WorkerNumber> askers;
    Instant last_joined;
  };

  void forget_old(Instant now);

  const uint64_t memory_;
  std::map<uint64_t, Crowd> crowds_;
  uint64_t members_ = 0;
  Instant last_swept_;
};

}  // namespace ferry
