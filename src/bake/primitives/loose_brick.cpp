#include "bake/primitives/loose_brick.h"

#include "bake/region_draft.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

struct ChunkBrick {
  BrickExtent extent;
  VolumeLook look;
  Majorant majorant;
  uint32_t has_tints;
  uint32_t material;
  uint64_t mesh;
};

template <typename T>
uint32_t append(std::vector<T>& records, const T& record) {
  records.push_back(record);
  return static_cast<uint32_t>(records.size() - 1);
}

// Puts what the bricks refer to in their own order.
template <typename T>
void follow(std::span<RegionBrick> bricks, uint32_t RegionBrick::*number, std::vector<T>& records) {
  std::vector<uint32_t> order;
  for (RegionBrick& brick : bricks) {
    if (brick.*number != RegionBrick::kNone) brick.*number = append(order, brick.*number);
  }
  records = permuted(records, order);
}

uint64_t bit_of(const BrickExtent& brick) {
  return uint64_t{1} << (brick.place_in_macrocell(1) * kMacrocellSide +
                         brick.place_in_macrocell(2));
}

void add_to(RegionMacrocell& cell, const RegionBrick& brick) {
  uint64_t& layer = cell.has_brick[brick.place_in_macrocell(0)];
  if ((layer & bit_of(brick)) != 0) throw BadInput("a volume has two bricks in one place");
  layer |= bit_of(brick);
  cell.least = min(cell.least, brick.tints == RegionBrick::kNone ? brick.least : 0);
  for (int axis = 0; axis < 3; ++axis) {
    const auto place = static_cast<uint8_t>(brick.place_in_macrocell(axis));
    auto& [upward, downward] = cell.last_layer;
    upward[axis] = max(upward[axis], place);
    downward[axis] = max<uint8_t>(downward[axis], kMacrocellSide - 1 - place);
  }
}

}  // namespace

void store(std::span<const LooseBrick* const> bricks, RegionDraft& draft) {
  RegionContents& region = draft.contents;
  Numbering<VolumeLook> looks(0);
  Numbering<RegionMacrocell> empty_cells(0);
  region.brick_values.reserve(bricks.size());
  for (const LooseBrick* loose : bricks) {
    const Brick& brick = loose->brick;
    const auto [surface, index] = draft.name(loose->mesh, loose->index, loose->material);
    const auto [most, key] = loose->majorant;
    const RegionMacrocell cell = {brick.extent.macrocell_corner(),
                                  brick.extent.size,
                                  most,
                                  key,
                                  most,
                                  surface,
                                  looks(loose->look)};
    RegionBrick stored{brick.extent, surface, index, empty_cells(cell)};
    if (!brick.extent.is_uniform()) stored.values = append(region.brick_values, brick.values);
    if (brick.has_tints()) stored.tints = append(region.brick_tints, brick.tints);
    region.bricks.push_back(stored);
  }
  region.volume_looks = looks.records();
  region.macrocells = empty_cells.records();
  for (const RegionBrick& brick : region.bricks) add_to(region.macrocells[brick.macrocell], brick);
}

Bvh tree_of(std::type_identity<LooseBrick>, std::span<const Box> boxes, BvhOptions options,
            RegionDraft& draft) {
  std::vector<Box> cells(draft.contents.macrocells.size());
  for (size_t brick = 0; brick < boxes.size(); ++brick)
    cells[draft.contents.bricks[brick].macrocell].add(boxes[brick]);
  options.leaf_items = 1;
  return build_bvh(cells, options);
}

void arrange(std::type_identity<LooseBrick>, Bvh tree, RegionDraft& draft) {
  RegionContents& region = draft.contents;
  region.brick_nodes = std::move(tree.nodes);
  region.macrocells = permuted(region.macrocells, tree.order);
  std::vector<uint32_t> leaves(tree.order.size());
  for (uint32_t leaf = 0; leaf < leaves.size(); ++leaf) leaves[tree.order[leaf]] = leaf;
  for (RegionBrick& brick : region.bricks) brick.macrocell = leaves[brick.macrocell];
  std::ranges::sort(region.bricks, {}, [](const RegionBrick& brick) {
    return std::tuple(brick.macrocell, brick.place_in_macrocell(0), bit_of(brick));
  });
  for (uint32_t first = 0; RegionMacrocell & cell : region.macrocells) {
    for (int x = 0; x < kMacrocellSide; ++x) {
      cell.first_brick[x] = first;
      first += std::popcount(cell.has_brick[x]);
    }
  }
  follow(region.bricks, &RegionBrick::values, region.brick_values);
  follow(region.bricks, &RegionBrick::tints, region.brick_tints);
}

void write_chunk(std::span<const LooseBrick> bricks, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  std::vector<ChunkBrick> records;
  std::vector<BrickValues> values;
  std::vector<BrickTints> tints;
  for (const auto& [brick, look, majorant, index, material, mesh] : bricks) {
    records.push_back(
        {brick.extent, look, majorant, brick.has_tints() ? 1U : 0U, materials(material), mesh});
    if (!brick.extent.is_uniform()) values.push_back(brick.values);
    if (brick.has_tints()) tints.push_back(brick.tints);
  }
  writer.add(records);
  writer.add(values);
  writer.add(tints);
}

void read_chunk(SectionReader& reader, std::vector<LooseBrick>& bricks) {
  const auto records = reader.next<ChunkBrick>();
  auto values = reader.next<BrickValues>();
  auto tints = reader.next<BrickTints>();
  reader.require(records.size() <= divide_up(kMaxChunkItems, kBrickHeft), "it has too many bricks");
  const auto take = [&]<typename T>(std::span<const T>& rest, T& into) {
    reader.require(!rest.empty(), "a brick's voxels are not there");
    into = rest.front();
    rest = rest.subspan(1);
  };
  bricks.reserve(records.size());
  for (const auto& [extent, look, majorant, has_tints, material, mesh] : records) {
    reader.require(extent.is_sound() && look.is_sound() && majorant.most >= extent.most &&
                       majorant.most <= BrickExtent::kMostValue,
                   "a brick is wild");
    Brick& brick =
        bricks.emplace_back(LooseBrick{{extent}, look, majorant, kUnnumbered, material, mesh})
            .brick;
    if (!extent.is_uniform()) take(values, brick.values);
    if (has_tints != 0) take(tints, brick.tints);
  }
}

}  // namespace ferry
