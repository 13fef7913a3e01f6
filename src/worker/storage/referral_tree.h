#pragma once

#include <map>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// At a blob's holder: arranges the workers that want the blob into a binary tree, in the order in
// which they ask, with the holder at its root. Each fetches from its parent, so nobody sends the
// blob more than twice, and it reaches n workers in log n steps.
class ReferralTree {
 public:
  // Adds the asker, and returns its ancestors, the parent first. The holder is left out.
  std::vector<WorkerNumber> refer(const BlobId& blob, WorkerNumber asker, Instant now);
  // Forgets the crowds that nobody has joined lately, whose members may have dropped the blob.
  void forget_old(Instant now);

 private:
  struct Crowd {
    std::vector<WorkerNumber> askers;
    Instant last_joined;
  };

  std::map<BlobId, Crowd> crowds_;
};

}  // namespace ferry
