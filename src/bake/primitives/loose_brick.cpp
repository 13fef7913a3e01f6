#include "bake/primitives/loose_brick.h"

#include "bake/region_draft.h"
#include "bake/source_chunk.h"

namespace ferry {
namespace {

struct ChunkBrick {
  BrickExtent extent;
  VolumeLook look;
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

}  // namespace

void store(std::span<const LooseBrick* const> bricks, RegionDraft& draft) {
  RegionContents& region = draft.contents;
  Numbering<VolumeLook> looks(0);
  region.brick_values.reserve(bricks.size());
  for (const LooseBrick* loose : bricks) {
    const Brick& brick = loose->brick;
    const auto [surface, index] = draft.name(loose->mesh, loose->index, loose->material);
    RegionBrick stored{brick.extent, surface, index, looks(loose->look)};
    if (!brick.extent.is_uniform()) stored.values = append(region.brick_values, brick.values);
    if (brick.has_tints()) stored.tints = append(region.brick_tints, brick.tints);
    region.bricks.push_back(stored);
  }
  region.volume_looks = looks.records();
}

void arrange(std::type_identity<LooseBrick>, Bvh tree, RegionDraft& draft) {
  RegionContents& region = draft.contents;
  region.brick_nodes = std::move(tree.nodes);
  region.bricks = permuted(region.bricks, tree.order);
  follow(region.bricks, &RegionBrick::values, region.brick_values);
  follow(region.bricks, &RegionBrick::tints, region.brick_tints);
}

void write_chunk(std::span<const LooseBrick> bricks, Numbering<uint64_t>& materials,
                 SectionWriter& writer) {
  std::vector<ChunkBrick> records;
  std::vector<BrickValues> values;
  std::vector<BrickTints> tints;
  for (const auto& [brick, look, index, material, mesh] : bricks) {
    records.push_back({brick.extent, look, brick.has_tints() ? 1U : 0U, materials(material), mesh});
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
  for (const auto& [extent, look, has_tints, material, mesh] : records) {
    reader.require(extent.is_sound() && look.is_sound(), "a brick is wild");
    Brick& brick =
        bricks.emplace_back(LooseBrick{{extent}, look, kUnnumbered, material, mesh}).brick;
    if (!extent.is_uniform()) take(values, brick.values);
    if (has_tints != 0) take(tints, brick.tints);
  }
}

}  // namespace ferry
