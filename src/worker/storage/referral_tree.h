#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// Runs at a blob's holder, and arranges the workers that want the blob into a binary tree, in the
// order in which they ask. The holder is the root, and each worker fetches from its parent. So
// nobody sends the blob more than twice, and it reaches n workers in log n steps.
class ReferralTree {
 public:
  // Adds the asker, and returns its ancestors, the parent first. The holder is left out.
  std::vector<WorkerNumber> refer(const BlobId& blob, WorkerNumber asker, Instant now);
  // Forgets the trees that nobody has joined lately, since their members may have dropped the blob.
  void forget_old(Instant now);

 private:
  struct Crowd {
    std::vector<WorkerNumber> askers;
    Instant last_joined;
  };

  std::map<BlobId, Crowd> crowds_;
};

}  // namespace ferry
