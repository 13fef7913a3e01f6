#pragma once

#include <set>

#include "coordinator/membership/member.h"

namespace ferry {

// The tasks for which a worker needs more than the leader and its peers.
enum class Chore : uint8_t {
  kChunks,   // To take uploads and bakes.
  kGateway,  // To give tiles, and denoise.
  kStore,    // To put blobs and tiles there.
};

// The one rule for which workers are given a chore: one that has shown that it cannot run it is
// spared, for as long as another can. It goes on tracing, and its copies count. A fault that all
// share spares nobody, and so moves nothing.
class Chores {
 public:
  void hear(const pb::TakeRoll& roll, Instant now);
  // `store_works` is the leader's own experience. Returns true if any verdict has changed.
  bool review(std::span<const Member> members, bool store_works, Instant now);

  // They are sorted.
  const std::vector<WorkerNumber>& spared(Chore chore) const {
    return spared_[static_cast<size_t>(chore)];
  }
  bool reaches_no_gateway(const Member& member) const;

 private:
  struct Gateway {
    Instant last_heard;
    std::set<std::string> silent;
  };

  std::map<std::string, Gateway> gateways_;      // By address.
  std::vector<Instant> last_reached_a_gateway_;  // By worker.
  std::optional<Instant> most_lack_the_store_since_;
  std::array<std::vector<WorkerNumber>, 3> spared_;
};

}  // namespace ferry
