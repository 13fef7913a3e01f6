#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "import/vdb/reader/grid_file.h"

namespace ferry::vdb {

using openvdb::Coord;
// Three channels, which are equal in a grid of numbers, and then one if the voxel is active. It is
// all zero in a voxel that is not.
using Voxel = openvdb::Vec4s;

// The side of a tile at each depth of a grid's tree, down to a voxel.
inline constexpr std::array kTileSizes = {4096, 128, 8, 1};

// A grid of any type. A level set is the fog that fills it.
class Field {
 public:
  static std::unique_ptr<Field> of(const openvdb::GridBase::Ptr& grid);
  virtual ~Field() = default;

  virtual const openvdb::math::Transform& transform() const = 0;
  virtual uint32_t channels() const = 0;
  // Visits boxes that hold all the active voxels.
  virtual void cover(const std::function<void(const openvdb::CoordBBox&)>& visit) const = 0;
  // Visits each active voxel and tile.
  using VisitValue = std::function<void(const openvdb::CoordBBox&, const Voxel&)>;
  virtual void for_each_value(const VisitValue& visit) const = 0;

  virtual Voxel at(Coord place) = 0;
  // The side of a cube of the tree's, about that voxel, which has one value throughout.
  virtual int tile_size(Coord place) const = 0;
  // Frees the voxels that have been read.
  virtual void forget() = 0;

  Voxel between(const openvdb::Vec3d& point) {
    const Coord lower = Coord::floor(point);
    const openvdb::Vec3s weights(point - lower.asVec3d());
    Voxel sum(0);
    for (int corner = 0; corner < 8; ++corner) {
      const Coord step(corner & 1, corner >> 1 & 1, corner >> 2);
      float weight = 1;
      for (int axis = 0; axis < 3; ++axis)
        weight *= step[axis] != 0 ? weights[axis] : 1 - weights[axis];
      if (weight > 0) sum += at(lower + step) * weight;
    }
    return sum;
  }
};

template <typename Grid>
class FieldOf final : public Field {
 public:
  explicit FieldOf(typename Grid::Ptr grid)
      : grid_(std::move(grid)),
        is_level_set_(!kHasVectors && grid_->getGridClass() == openvdb::GRID_LEVEL_SET),
        is_staggered_(kHasVectors && grid_->getGridClass() == openvdb::GRID_STAGGERED),
        inner_band_(is_level_set_ ? find_inner_band() : 0) {}

  const openvdb::math::Transform& transform() const override { return grid_->transform(); }
  uint32_t channels() const override { return kHasVectors ? 3 : 1; }

  void cover(const std::function<void(const openvdb::CoordBBox&)>& visit) const override {
    for (auto leaf = grid_->tree().cbeginLeaf(); leaf; ++leaf) visit(leaf->getNodeBoundingBox());
    for (auto tile = tiles(); tile; ++tile) {
      if (voxel_of(*tile, tile.isValueOn())[3] != 0) visit(tile.getBoundingBox());
    }
  }

  void for_each_value(const VisitValue& visit) const override {
    for (auto leaf = grid_->tree().cbeginLeaf(); leaf; ++leaf) {
      const auto copy = std::make_unique<const Leaf>(*leaf);
      for (auto value = copy->cbeginValueOn(); value; ++value)
        visit({value.getCoord(), value.getCoord()}, voxel_of(*value, true));
    }
    for (auto tile = tiles(); tile; ++tile) {
      if (tile.isValueOn()) visit(tile.getBoundingBox(), voxel_of(*tile, true));
    }
  }

  // A staggered grid has each component on the voxel's lower face.
  Voxel at(Coord place) override {
    Voxel voxel = stored_at(place);
    for (int axis = 0; is_staggered_ && voxel[3] != 0 && axis < 3; ++axis) {
      Coord next = place;
      ++next[axis];
      if (const Voxel upper = stored_at(next); upper[3] != 0)
        voxel[axis] = (voxel[axis] + upper[axis]) / 2;
    }
    return voxel;
  }

  int tile_size(Coord place) const override {
    return kTileSizes.at(std::max(grid_->tree().getValueDepth(place), 0));
  }

  void forget() override {
    parts_.clear();
    recent_ = {};
  }

 private:
  using Value = typename Grid::ValueType;
  using Leaf = typename Grid::TreeType::LeafNodeType;
  static constexpr bool kHasVectors = openvdb::VecTraits<Value>::IsVec;

  // A leaf that has been read, or that an accessor has only seen, stays in memory. So only copies
  // are read, which can be thrown away.
  struct Part {
    std::optional<Leaf> leaf;
    Voxel tile{0};  // If there is no leaf.
  };

  const Part& part_at(Coord place) {
    const Coord origin = place & ~7;
    auto& recent = recent_[(place.x() >> 1 & 4) | (place.y() >> 2 & 2) | (place.z() >> 3 & 1)];
    if (recent != nullptr && recent->first == origin) return recent->second;
    const auto [entry, is_new] = parts_.try_emplace(origin);
    recent = &*entry;
    if (!is_new) return entry->second;
    const auto& tree = grid_->constTree();
    if (const Leaf* const leaf = tree.probeConstLeaf(origin)) {
      entry->second.leaf.emplace(*leaf);
    } else {
      entry->second.tile = voxel_of(tree.getValue(origin), tree.isValueOn(origin));
    }
    return entry->second;
  }

  Voxel stored_at(Coord place) {
    const Part& part = part_at(place);
    if (!part.leaf) return part.tile;
    const openvdb::Index offset = Leaf::coordToOffset(place);
    return voxel_of(part.leaf->getValue(offset), part.leaf->isValueOn(offset));
  }

  // As OpenVDB's own fog has it: the depth of the deepest tile, or else of the deepest voxel. The
  // background is the width of only the outer band.
  float find_inner_band() const {
    float depth = 0;
    if constexpr (!kHasVectors) {
      for (auto tile = tiles(); tile; ++tile) depth = std::max(depth, -static_cast<float>(*tile));
      if (depth > 0) return depth;
      for (auto leaf = grid_->tree().cbeginLeaf(); leaf; ++leaf) {
        const auto copy = std::make_unique<const Leaf>(*leaf);
        for (auto value = copy->cbeginValueAll(); value; ++value)
          depth = std::max(depth, -static_cast<float>(*value));
      }
    }
    return depth;
  }

  auto tiles() const {
    auto tile = grid_->tree().cbeginValueAll();
    tile.setMaxDepth(decltype(tile)::LEAF_DEPTH - 1);
    return tile;
  }

  Voxel voxel_of(const Value& value, bool is_active) const {
    openvdb::Vec3s channels;
    if constexpr (kHasVectors) {
      channels = openvdb::Vec3s(value);
    } else if (is_level_set_) {
      is_active = value < 0;
      channels = openvdb::Vec3s(std::min(-static_cast<float>(value) / inner_band_, 1.0f));
    } else {
      channels = openvdb::Vec3s(static_cast<float>(value));
    }
    return is_active ? Voxel(channels[0], channels[1], channels[2], 1) : Voxel(0);
  }

  const typename Grid::Ptr grid_;
  const bool is_level_set_;
  const bool is_staggered_;
  const float inner_band_;
  std::map<Coord, Part> parts_;
  std::array<const std::pair<const Coord, Part>*, 8> recent_{};
};

inline std::unique_ptr<Field> Field::of(const openvdb::GridBase::Ptr& grid) {
  const std::string its_grid = "its grid \"" + grid->getName() + "\" ";
  // Nothing else in a file can show that its tree is damaged.
  const auto count =
      grid->getMetadata<openvdb::Int64Metadata>(openvdb::GridBase::META_FILE_VOXEL_COUNT);
  if (count && std::cmp_not_equal(count->value(), grid->activeVoxelCount()))
    throw std::runtime_error(its_grid + "does not have as many voxels as it says");
  if (!grid->transform().isLinear())
    throw Refusal(its_grid + "is laid out in a frustum; resample it into a box");
  std::unique_ptr<Field> field;
  const auto attempt = [&]<typename Grid>(std::shared_ptr<Grid> typed) {
    if (typed) field = std::make_unique<FieldOf<Grid>>(std::move(typed));
  };
  attempt(openvdb::gridPtrCast<openvdb::FloatGrid>(grid));
  attempt(openvdb::gridPtrCast<HalfGrid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::DoubleGrid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::Int32Grid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::Int64Grid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::Vec3IGrid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::Vec3SGrid>(grid));
  attempt(openvdb::gridPtrCast<openvdb::Vec3DGrid>(grid));
  if (!field) throw Refusal(its_grid + "holds " + grid->valueType() + ", and not numbers");
  return field;
}

}  // namespace ferry::vdb
