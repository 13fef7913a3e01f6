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
  uint32_t pass = kNoPass;  // The earliest pass that is unfinished.
  uint32_t tiles_in_pass = 0;
  uint64_t paths = 0;        // The paths left, in all passes.
  uint64_t patch_paths = 0;  // All the paths of those tiles, done or not.
};

// Suggests whom each worker should steal from, in order: its two neighbours in the image, and then
// a few keepers that are behind. The further behind a keeper is, the more thieves it gets, and the
// nearest ones first. So no thief has to search, and no keeper is swamped. `backlogs` must be in
// the order of the workers' patches.
std::map<WorkerNumber, std::vector<WorkerNumber>> suggest_victims(
    std::span<const Backlog> backlogs);

}  // namespace ferry
