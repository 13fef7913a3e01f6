#include "bake/bake_options.h"

#include "bake/bake_budget.h"
#include "base/error.h"

namespace ferry {
namespace {

// Code that had not yet run when the bake began, the threads' stacks, and the lists of batches.
constexpr uint64_t kUncountedMemory = 3 * kMegabyte;
constexpr uint64_t kLeastMemory = 36 * kMegabyte;

uint64_t unclaimed_memory(const BakeOptions& options) {
  const uint64_t claimed = options.already_held + options.kept_source + kUncountedMemory;
  return options.memory - min(options.memory, claimed);
}

}  // namespace

// An eighth is left for what the allocator wastes.
uint64_t BakeOptions::working_memory() const {
  if (memory < kLeastMemory) {
    throw BadInput("--memory is {}, and baking needs at least {}", format_size(memory),
                   format_size(kLeastMemory));
  }
  const uint64_t unclaimed = unclaimed_memory(*this);
  return unclaimed - min(unclaimed, memory / 8);
}

uint64_t BakeOptions::table_memory() const {
  constexpr uint64_t kBuffers = 24 * kMegabyte;
  const uint64_t unclaimed = unclaimed_memory(*this);
  return kept_source + max(working_memory(), unclaimed - min(unclaimed, kBuffers));
}

int BakeOptions::affordable_threads() const {
  constexpr uint64_t kPerThread = 2 * kMegabyte;
  return static_cast<int>(
      clamp<uint64_t>(working_memory() / kPerThread, 1, tbb::this_task_arena::max_concurrency()));
}

void BakeOptions::require_room_for_index(uint64_t regions, const ScenePart& whole) const {
  constexpr uint64_t kPerRegion = 3200;
  constexpr uint64_t kPerUseOfAsset = 20;
  uint64_t bytes = regions * kPerRegion + whole.lights.size() * 2 * sizeof(EmissiveTriangle);
  for (const RegionSummary& region : whole.regions) bytes += region.assets.size() * kPerUseOfAsset;
  BakeBudget(memory, unclaimed_memory(*this))
      .set_aside(bytes,
                 fmt::format("the index of about {} regions (see --region-size) and {} lights",
                             regions, whole.lights.size()));
}

}  // namespace ferry
