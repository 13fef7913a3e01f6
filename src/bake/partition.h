#pragma once

#include "bake/region_builder.h"

namespace ferry {

// For choices that must be made before anything is baked.
inline constexpr uint64_t kTypicalTriangleBytes = 40;
inline constexpr uint64_t kTypicalInstanceBytes = 110;

// A cell with more items than this is always split, whatever they are.
uint64_t most_region_items(uint64_t region_size);

// Cuts the items of one cell into regions and stores them, on the calling thread. They come out in
// k-d order, and do not depend on the order of the items.
std::vector<RegionSummary> bake_cell(const Items& items, const Cell& cell,
                                     const BakeContext& context);
// A bound on what that takes, the items included.
uint64_t memory_to_bake(uint64_t items, uint64_t region_size, bool has_motion);
// For a message that says there is no room for it.
std::string building_regions(uint64_t region_size);

// Stores triangles as one blob, however many they are. The result has no lights.
BakedPrototype bake_whole(AssetKey key, const Items& items, const BakeContext& context);
uint64_t memory_to_bake_whole(uint64_t triangles, bool has_motion);

}  // namespace ferry
