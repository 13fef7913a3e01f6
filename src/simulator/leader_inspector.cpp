#include "simulator/leader_inspector.h"

#include "coordinator/invariants.h"

namespace ferry::simulator {
namespace {

// Even the check of an empty farm walks the whole ledger of room.
constexpr uint64_t kLeastEventsBetweenChecks = 1000;

}  // namespace

void inspect_leader(Process& process, const Coordinator& coordinator) {
  process.set_inspector([&coordinator] {
    Invariants invariants;
    coordinator.check(invariants);
    if (!invariants.broken().empty())
      throw Violation("in the leader it is false that {}", invariants.broken());
    // An event takes far longer than a condition.
    return kLeastEventsBetweenChecks + invariants.count();
  });
}

}  // namespace ferry::simulator
