#pragma once

#include "coordinator/config/options.h"

namespace ferry {

// One budget for all that grows in a leader: scenes, jobs and workers. With the default options it
// leaves a third of 1 GB for the indices and images that are being read. Scenes and jobs may each
// take what the other leaves, except for a little that keeps either from shutting the other out.
// The budget only refuses what is new, so a farm that is over it still loads all that it has.
struct LeaderMemory {
  // What a job costs for each tile while it is kept, and how much more while it is unfinished.
  static constexpr uint64_t kBytesAKeptTile = 12;
  static constexpr uint64_t kBytesAnOpenTile = 88;

  uint64_t room_for_scenes(const CoordinatorOptions& options, size_t workers) const;
  uint64_t room_for_jobs(const CoordinatorOptions& options, size_t workers) const;

  uint64_t scenes = 0;  // SceneLibrary sets it.
  uint64_t jobs = 0;    // Retention sets it, for the jobs that must be kept.
};

}  // namespace ferry
