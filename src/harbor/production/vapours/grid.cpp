#include <algorithm>
#include <memory>

#include "base/math/lanes.h"
#include "base/units.h"
#include "harbor/modelling/baking.h"
#include "harbor/production/stage.h"
#include "harbor/production/vapours/vapour.h"

namespace ferry::harbor {
namespace {

// In voxels. A full block's bricks fit in a part's memory.
constexpr float kBlockSide = 16 * kBrickCells;
constexpr int kMostOctaves = 6;
constexpr uint64_t kVoxelBytes = 3;

// From -1 to 1, with features one unit across.
Floats value_noise(const WideVec3& point, uint32_t seed) {
  const WideVec3 corner = {floor(point.x), floor(point.y), floor(point.z)};
  const auto eased = [](Floats t) { return t * t * (3 - 2 * t); };
  const WideVec3 weight = {eased(point.x - corner.x), eased(point.y - corner.y),
                           eased(point.z - corner.z)};
  constexpr std::array<uint32_t, 3> kSteps = {0x8da6b343, 0xd8163841, 0xcb1ab31f};
  const auto whole = [](Floats x) { return whole_part(x + 0x1p23f); };
  const Words first = whole(corner.x) * kSteps[0] + whole(corner.y) * kSteps[1] +
                      whole(corner.z) * kSteps[2] + seed;
  const auto value = [](Words cell) { return to_float((cell ^ cell >> 15) * 0x2c1b3c6dU >> 8); };
  const auto edge = [&](Words cell) { return mix(value(cell), value(cell + kSteps[0]), weight.x); };
  const auto face = [&](Words cell) { return mix(edge(cell), edge(cell + kSteps[1]), weight.y); };
  return mix(face(first), face(first + kSteps[2]), weight.z) * 0x1p-23f - 1;
}

struct Cube {
  Cube octant(int which) const {
    const auto half = [&](int bit) { return (which >> bit & 1) != 0 ? side / 2 : 0; };
    return {lower + Vec3f{half(0), half(1), half(2)}, side / 2};
  }
  Vec3f center() const { return octant(7).lower; }

  Vec3f lower;
  float side;
};

// A vapour among voxels of some size.
class Grid {
 public:
  Grid(Vapour vapour, float voxel) : vapour_(std::move(vapour)), voxel_(voxel) {
    for (const Puff& puff : vapour_.puffs) {
      const Vec3f reach = Vec3f{1, 1, 1} * (puff.radius + roughness_of(puff));
      bounds_.add(Box{(puff.center - reach) / voxel, (puff.center + reach) / voxel});
    }
    for (int axis = 0; axis < 3; ++axis) {
      bounds_.lower[axis] = std::floor(bounds_.lower[axis] / kBrickCells) * kBrickCells;
      bounds_.upper[axis] = std::floor(bounds_.upper[axis] / kBrickCells + 1) * kBrickCells;
    }
  }

  // The cubes of this side that a puff may reach, with neighbours together.
  void for_each_cube(float side,
                     const std::function<void(const Cube&, std::span<const Puff>)>& visit) const {
    Cube all = {BrickExtent{bounds_.lower, kBrickCells}.macrocell_corner(), side};
    while (all.side < max_component(bounds_.upper - all.lower)) all.side *= 2;
    descend(all, vapour_.puffs, side, visit);
  }

  // About how many voxels are not empty, from eight in each brick.
  double count_voxels() const {
    double count = 0;
    for_each_cube(kBrickCells, [&](const Cube& brick, std::span<const Puff> puffs) {
      const WideVec3 points = gather([&](int lane) { return brick.octant(lane).center(); });
      count += std::popcount((field(points, puffs) > 0).bits()) * square(kBrickCells);
    });
    return count;
  }

  ScenePart bake_block(const Cube& block, uint64_t region_size, BlobSink& blobs) const {
    std::vector<Mesh> meshes;
    const auto material = std::make_shared<const Material>(Material{.name = vapour_.name});
    descend(block, vapour_.puffs, kBrickCells, [&](const Cube& brick, std::span<const Puff> puffs) {
      if (meshes.empty() || meshes.back().voxels.are_ample_before(brick.lower))
        meshes.push_back({.material = material, .object = vapour_.name, .voxels = {vapour_.look}});
      add_brick(meshes.back().voxels, brick.lower, puffs);
    });
    ScenePart part;
    bake_cut_prototype(key(), meshes, region_size, blobs, part);
    return part;
  }

  ScenePart place(uint64_t region_size, BlobSink& blobs) const {
    const std::array grid = {
        BakedPrototype{.asset = {key()}, .bounds = padded(bounds_), .is_cut = true}};
    const Frame from = Frame::at(vapour_.place).scaled(voxel_);
    const Frame to = {from.axes, from.origin + vapour_.velocity * to_float(kShutterTime)};
    const PoseChange change = PoseChange::between(transform_of(from), transform_of(to), {1, 0});
    const std::array moving = {
        MovingInstance::of(instance_of(grid[0], from, key()), change, grid[0].bounds).value()};
    ScenePart part = bake_part({}, {}, grid, region_size, blobs, moving);
    part.names.materials.add(vapour_.name);
    part.names.objects.add(vapour_.name);
    return part;
  }

 private:
  AssetKey key() const { return hash_text(vapour_.name); }
  float roughness_of(const Puff& puff) const { return min(vapour_.roughness, 0.8f * puff.radius); }

  void descend(const Cube& cube, std::span<const Puff> puffs, float side,
               const std::function<void(const Cube&, std::span<const Puff>)>& visit) const {
    const Vec3f lower = cube.lower * voxel_;
    const Vec3f upper = lower + Vec3f{1, 1, 1} * (cube.side * voxel_);
    std::vector<Puff> near;
    std::ranges::copy_if(puffs, std::back_inserter(near), [&](const Puff& puff) {
      return length(min(max(puff.center, lower), upper) - puff.center) <
             puff.radius + roughness_of(puff);
    });
    if (near.empty()) return;
    if (cube.side == side) return visit(cube, near);
    for (int which = 0; which < 8; ++which) descend(cube.octant(which), near, side, visit);
  }

  // Round billows with sharp creases, from -1 to 1, down to the size of two voxels.
  Floats billows(const WideVec3& point) const {
    WideVec3 at = (point - widen(vapour_.drift)) * Floats(1 / vapour_.eddy);
    Floats sum = 0;
    float amplitude = 1.3f;
    for (int octave = 0; octave < kMostOctaves; ++octave) {
      // Turning as well as scaling hides the lattice's axes.
      at = widen(Matrix3f{{0, 0.8f, 0.6f}, {-0.8f, 0.36f, -0.48f}, {-0.6f, -0.48f, 0.64f}}) * at;
      sum =
          sum + (abs(value_noise(at, static_cast<uint32_t>(key() >> octave))) - 0.32f) * amplitude;
      if (vapour_.eddy < voxel_ * static_cast<float>(4 << octave)) break;
      at *= 2;
      amplitude *= 0.58f;
    }
    return clamp(sum, -1, 1);
  }

  Floats field(const WideVec3& voxels, std::span<const Puff> puffs) const {
    const WideVec3 point = voxels * Floats(voxel_);
    const Floats noise = billows(point);
    Floats most = 0;
    for (const Puff& puff : puffs) {
      const Floats depth =
          puff.radius + noise * roughness_of(puff) - length(point - widen(puff.center));
      most = max(most, min(depth * (1 / vapour_.softness), 1) * puff.density);
    }
    return most * (1 + 0.5f * noise);
  }

  void add_brick(Voxels& voxels, Vec3f lower, std::span<const Puff> puffs) const {
    constexpr int kSide = BrickValues::kSide;
    static const auto kOffsets = [] {
      std::array<WideVec3, divide_up(BrickValues::kCount, kLaneCount)> offsets;
      for (int first = 0; first < BrickValues::kCount; first += kLaneCount) {
        offsets[first / kLaneCount] = gather([&](int lane) {
          const auto along = [&](int stride) {
            return static_cast<float>((first + lane) / stride % kSide);
          };
          return Vec3f{along(kSide * kSide), along(kSide), along(1)};
        });
      }
      return offsets;
    }();
    std::array<float, kOffsets.size() * kLaneCount> lanes;
    for (size_t i = 0; i < kOffsets.size(); ++i)
      _mm256_storeu_ps(&lanes[i * kLaneCount], field(widen(lower) + kOffsets[i], puffs).native());
    const std::span<const float> values(lanes.data(), BrickValues::kCount);
    if (is_black(vapour_.look.emission)) return voxels.add(lower, values);
    std::array<Rgb, BrickValues::kCount> colors;
    std::ranges::transform(values, colors.begin(), [](float heat) {
      return Rgb{1, 0.1f + 0.3f * heat, 0.01f + 0.05f * heat * heat} * heat;
    });
    voxels.add(lower, colors);
  }

  Vapour vapour_;
  float voxel_;  // In metres.
  Box bounds_;   // In voxels, to whole bricks.
};

float cube_root(double x) { return to_float(elementary::pow(x, 1.0 / 3)); }

// Measures the vapour in a coarse grid.
float voxel_size_for(const Vapour& vapour, uint64_t voxels) {
  constexpr double kTrialVoxels = 1 << 20;
  double most_volume = 0;
  for (const Puff& puff : vapour.puffs) most_volume += 4.2 * puff.radius * square(puff.radius);
  const float trial = cube_root(most_volume / kTrialVoxels);
  return trial * cube_root(Grid(vapour, trial).count_voxels() / static_cast<double>(voxels));
}

}  // namespace

std::array<Series, 2> grid_of(Vapour vapour, uint64_t voxels, uint64_t region_size) {
  if (!is_black(vapour.look.emission)) {
    // No part sees the whole fire, so the meter is shown a cube of as many voxels.
    constexpr float kUsualHeat = 0.5f;
    GlowMeter meter;
    meter.add({{{}, cube_root(static_cast<double>(voxels)), kUsualHeat, kUsualHeat}});
    vapour.look.glow_rate = meter.rate();
  }
  const auto grid = std::make_shared<const Grid>(vapour, voxel_size_for(vapour, voxels));
  std::vector<Cube> blocks;
  grid->for_each_cube(kBlockSide,
                      [&](const Cube& block, std::span<const Puff>) { blocks.push_back(block); });
  const auto bake = [=](uint32_t number, BlobSink& blobs) {
    return grid->bake_block(blocks[number], region_size, blobs);
  };
  const auto place = [=](uint32_t, BlobSink& blobs) { return grid->place(region_size, blobs); };
  return {
      {{blocks.size(), voxels * kVoxelBytes, vapour.churns, bake}, {1, kKilobyte, true, place}}};
}

}  // namespace ferry::harbor
