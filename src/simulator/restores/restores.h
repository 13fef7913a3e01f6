#pragma once

#include "simulator/simulation.h"

namespace ferry::simulator {

// Runs a line of farms on one store. Each works through faults, is lost or cut off, and is replaced
// by a new one that restores one of the backups. The old one and its workers may come back.
//
// - Every backup that is listed or was acknowledged restores, with its scenes and exact images.
// - Nothing that the latest farm has acknowledged, or has restored, goes missing.
// - A backup or a restore that was refused changes nothing later.
Outcome simulate_restores(uint64_t seed, bool verbose = false, bool has_light_caches = false);

}  // namespace ferry::simulator
