#include "bake/partition.h"

#include <unordered_set>

#include "base/error.h"
#include "base/units.h"

namespace ferry {
namespace {

// A triangle of a closed mesh, with half a vertex and its share of the BVH.
constexpr uint64_t kLeastItemBytes = 31;

// A region's prototypes may weigh this many times as much as a full region.
constexpr uint64_t kCompanionAllowance = 16;
// Regions with fewer instances than this would cost more in the map than they save.
constexpr size_t kFewInstances = 32;

// Whether the cell needs too many whole prototypes, and smaller cells would need far fewer.
bool has_too_many_prototypes(const Items& items, std::span<const ItemPiece> pieces,
                             const BakeContext& context) {
  std::unordered_set<AssetKey> seen;
  size_t instances = 0;
  uint64_t bytes = 0;
  uint64_t bytes_of_few = 0;
  const auto count = [&](const Instance& instance, const Box&) {
    const BakedPrototype& prototype = *context.prototypes.at(instance.prototype);
    if (prototype.is_cut) return;
    if (seen.insert(instance.prototype).second) bytes += prototype.weight() * kTypicalTriangleBytes;
    if (++instances <= kFewInstances) bytes_of_few = bytes;
  };
  for_each_piece<Instance>(items, pieces, count);
  for_each_piece<MovingInstance>(items, pieces, count);
  return bytes / kCompanionAllowance > context.region_size && bytes > 2 * bytes_of_few;
}

// Nothing if the cell should be split.
std::optional<RegionSummary> bake_region(const Items& items, const Cell& cell,
                                         std::span<const ItemPiece> pieces,
                                         const BakeContext& context) {
  if (pieces.size() == 1 || cell.overlaps >= Cell::kMaxOverlaps) {
    return RegionBuilder(items, pieces, context).store();
  }
  if (pieces.size() > most_region_items(context.region_size / heft_of(items))) return std::nullopt;
  if (has_too_many_prototypes(items, pieces, context)) return std::nullopt;
  RegionBuilder builder(items, pieces, context);
  if (builder.expected_bytes() > context.region_size) return std::nullopt;
  return std::move(builder).store();
}

using Pending = std::vector<std::pair<Cell, std::vector<ItemPiece>>>;

// Only an input that was crafted to mislead the sampling can multiply the pieces like this.
void require_few_copies(const Pending& pending, size_t items) {
  size_t pieces = 0;
  for (const auto& entry : pending) pieces += entry.second.size();
  if (pieces > 4 * items + 4096) throw BadInput("a cell's items are copied without end");
}

}  // namespace

uint64_t most_region_items(uint64_t region_size) {
  return clamp<uint64_t>(region_size / kLeastItemBytes, 1, kMaxBvhItems - 1);
}

std::vector<RegionSummary> bake_cell(const Items& items, const Cell& cell,
                                     const BakeContext& context) {
  std::vector<RegionSummary> regions;
  Pending pending;
  pending.emplace_back(cell, pieces_of(items, cell));
  while (!pending.empty()) {
    const auto [next, pieces] = std::move(pending.back());
    pending.pop_back();
    if (pieces.empty()) continue;
    if (std::optional<RegionSummary> region = bake_region(items, next, pieces, context)) {
      regions.push_back(std::move(*region));
      continue;
    }
    const Split split = Split::choose(next, pieces);
    for (const int side : {1, 0}) {
      pending.emplace_back(split.child(next, side), split.child(pieces, side));
    }
    require_few_copies(pending, items.size());
  }
  return regions;
}

uint64_t memory_to_bake(uint64_t items, uint64_t region_size, bool has_motion) {
  // A cell's pieces and those of its two sides, or the pieces and their ranks.
  const uint64_t per_item = most_item_bytes(has_motion) + sizeof(ItemPiece) * 5 / 2;
  return items * per_item +
         min(items, most_region_items(region_size)) * RegionBuilder::kMemoryPerItem;
}

std::string building_regions(uint64_t region_size) {
  return fmt::format("building regions of {} (--region-size)", format_size(region_size));
}

BakedPrototype bake_whole(AssetKey key, const Items& items, const BakeContext& context) {
  RegionSummary region = RegionBuilder(items, pieces_of(items, {}), context).store();
  BakedPrototype prototype{.asset = {key, region.blob, region.bytes, AssetKind::kPrototype},
                           .triangles = items.size(),
                           .assets = std::move(region.assets),
                           .bricks = items.of<LooseBrick>().size()};
  for (const Box& box : region.boxes) prototype.bounds.add(box);
  return prototype;
}

uint64_t memory_to_bake_whole(uint64_t triangles, bool has_motion) {
  return triangles *
         (most_item_bytes(has_motion) + sizeof(ItemPiece) + RegionBuilder::kMemoryPerItem);
}

}  // namespace ferry
