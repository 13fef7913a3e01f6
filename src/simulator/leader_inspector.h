#pragma once

#include "coordinator/coordinator.h"
#include "simulator/process.h"

namespace ferry::simulator {

// Has the invariants of the coordinator's leader checked while the process runs, and throws a
// Violation if one is false. A larger leader is checked less often, so that the checks take the
// same small share of any simulation's time.
void inspect_leader(Process& process, const Coordinator& coordinator);

}  // namespace ferry::simulator
