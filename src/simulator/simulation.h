#pragma once

#include "simulator/scenario.h"
#include "simulator/sightings.h"

namespace ferry::simulator {

struct Outcome {
  std::string violation;  // Empty if every promise held.
  uint64_t trace = 0;     // A hash of all that happened.
  uint64_t events = 0;
  Time length{};
  Sightings sightings;
};

// Runs the real workers and coordinators on this thread, through four acts: the farm forms; artists
// work in a storm of faults; the faults heal, and every job must end; every copy must be repaired.
// The same scenario always has the same outcome.
Outcome simulate(const Scenario& scenario, bool verbose = false);

}  // namespace ferry::simulator
