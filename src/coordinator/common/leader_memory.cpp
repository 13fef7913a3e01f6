#include "coordinator/common/leader_memory.h"

namespace ferry {
namespace {

constexpr uint64_t kUsualBudget = 680 * kMegabyte;
constexpr uint64_t kBytesAWorker = 200 * kKilobyte;
constexpr uint64_t kLeastForScenes = 150 * kMegabyte;
constexpr uint64_t kLeastForJobs = 48 * kMegabyte;

uint64_t excess(uint64_t amount, uint64_t limit) { return amount - std::min(amount, limit); }

// An operator who raises the library's or the queue's limit raises the budget by as much.
uint64_t left_beside(uint64_t taken, const CoordinatorOptions& options, size_t workers) {
  const uint64_t more_tiles = options.limits.unfinished_tiles() - JobLimits().unfinished_tiles();
  const uint64_t budget =
      kUsualBudget + excess(options.library_memory, CoordinatorOptions().library_memory) +
      more_tiles * (LeaderMemory::kBytesAKeptTile + LeaderMemory::kBytesAnOpenTile);
  return excess(budget, taken + workers * kBytesAWorker);
}

}  // namespace

uint64_t LeaderMemory::room_for_scenes(const CoordinatorOptions& options, size_t workers) const {
  return std::max(left_beside(std::max(jobs, kLeastForJobs), options, workers), kLeastForScenes);
}

uint64_t LeaderMemory::room_for_jobs(const CoordinatorOptions& options, size_t workers) const {
  return std::max(left_beside(std::max(scenes, kLeastForScenes), options, workers), kLeastForJobs);
}

}  // namespace ferry
