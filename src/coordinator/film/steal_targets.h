#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/terms.h"

namespace ferry {

// What is left of the tiles that one worker is first keeper of.
struct Backlog {
  WorkerNumber worker = kNoWorker;
  bool may_steal = true;
  uint32_t pass = kNoPass;  // The earliest that is unfinished,
  uint32_t tiles_in_pass = 0;
  uint64_t paths = 0;        // and in all passes,
  uint64_t patch_paths = 0;  // out of so many.
};

// Whom each worker should ask for work, in order: its two neighbours on the screen, and then a few
// keepers that are behind. Those are shared out in proportion to how far, and the
// nearest are paired, so that nobody searches and no keeper is mobbed. `backlogs` are in the order
// of the workers' patches.
std::map<WorkerNumber, std::vector<WorkerNumber>> suggest_victims(
    std::span<const Backlog> backlogs);

}  // namespace ferry
