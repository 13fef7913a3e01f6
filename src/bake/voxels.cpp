#include "bake/voxels.h"

#include <algorithm>
#include <unordered_map>

#include "base/error.h"
#include "base/hash.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

// Dividing by less could overflow.
constexpr float kLeastValue = 1e-24f;

uint16_t quantized(float share) { return static_cast<uint16_t>(share * BrickValues::kOne + 0.5f); }

Rgb without_negatives(Rgb color) {
  return {max(color.r, 0.0f), max(color.g, 0.0f), max(color.b, 0.0f)};
}

// The colours about one point of a brick, under a tent.
Rgb sum_about(std::span<const Rgb> field, int x, int y, int z) {
  if (field.size() == 1) return without_negatives(field[0]);
  Rgb sum;
  for (int i = max(x - 1, 0); i <= min(x + 1, kBrickCells); ++i) {
    for (int j = max(y - 1, 0); j <= min(y + 1, kBrickCells); ++j) {
      for (int k = max(z - 1, 0); k <= min(z + 1, kBrickCells); ++k) {
        const int weight = (i == x ? 2 : 1) * (j == y ? 2 : 1) * (k == z ? 2 : 1);
        sum +=
            without_negatives(field[BrickValues::place_of(i, j, k)]) * static_cast<float>(weight);
      }
    }
  }
  return sum;
}

BrickTints tints_of(std::span<const Rgb> field) {
  constexpr int kSide = TintChannel::kSide;
  BrickTints tints{};
  for (int place = 0; place < TintChannel::kCount; ++place) {
    const Rgb sum =
        sum_about(field, place / (kSide * kSide) * 2, place / kSide % kSide * 2, place % kSide * 2);
    const float most = max(max_component(sum), kLeastValue);
    for (int channel = 0; channel < 3; ++channel)
      tints[channel].samples[place] = quantized(sum[channel] / most);
  }
  return tints;
}

}  // namespace

bool Brick::has_tints() const {
  static constexpr BrickTints kNone{};
  return std::memcmp(&tints, &kNone, sizeof(tints)) != 0;
}

void Voxels::add(Vec3f lower, std::span<const float> field, float size) {
  FERRY_ASSERT(field.size() == 1 || (field.size() == BrickValues::kCount && size == kBrickCells));
  // Compared as integers, which a compiler can do eight at a time.
  int32_t least = INT32_MAX;
  int32_t most = 0;
  int32_t largest = 0;
  for (const float value : field) {
    const auto bits = std::bit_cast<int32_t>(value);
    least = min(least, max(bits, 0));
    most = max(most, bits);
    largest = max(largest, bits & INT32_MAX);
  }
  if (!(std::bit_cast<float>(largest) <= BrickExtent::kMostValue))
    throw BadInput("a voxel is not a number, or is beyond {:g}", BrickExtent::kMostValue);
  BrickExtent extent{lower, size, std::bit_cast<float>(least), std::bit_cast<float>(most)};
  if (!extent.is_sound())
    throw BadInput("a voxel is more than {:.0f} from its grid's origin", BrickExtent::kFarthest);
  if (extent.most < kLeastValue) return;

  Brick& brick = bricks.emplace_back(Brick{extent});
  if (extent.is_uniform()) return;
  const float scale = 1 / (extent.most - extent.least);
  for (int i = 0; i < BrickValues::kCount; ++i)
    brick.values.samples[i] = quantized((max(field[i], 0.0f) - extent.least) * scale);
}

void Voxels::add(Vec3f lower, std::span<const Rgb> field, float size) {
  FERRY_ASSERT(field.size() <= BrickValues::kCount);
  std::array<float, BrickValues::kCount> values;
  std::ranges::transform(field, values.begin(),
                         [](Rgb c) { return is_finite(c) ? max_component(c) : kInfinity; });
  const size_t before = bricks.size();
  add(lower, std::span(values).first(field.size()), size);
  const auto is_gray = [](Rgb c) { return c.r == c.g && c.g == c.b; };
  if (bricks.size() > before && !std::ranges::all_of(field, is_gray))
    bricks.back().tints = tints_of(field);
}

bool Voxels::are_ample_before(Vec3f lower) const {
  constexpr size_t kAmpleBricks = 64;
  const auto corner = [](Vec3f of) { return BrickExtent{of, kBrickCells}.macrocell_corner(); };
  return bricks.size() >= kAmpleBricks && corner(lower) != corner(bricks.back().extent.lower);
}

std::vector<Majorant> Voxels::majorants(uint64_t seed) const {
  if (bricks.empty()) return {};
  const auto macrocell_of = [](const Brick& brick) {
    const auto [x, y, z] = brick.extent.macrocell_corner();
    return hash_of(bits_of(x), bits_of(y), bits_of(z), bits_of(brick.extent.size));
  };
  seed = hash_bytes(bytes_of(std::span(&look, 1)), seed);
  std::unordered_map<uint64_t, Majorant> shared;
  for (const Brick& brick : bricks) {
    Majorant& majorant = shared[macrocell_of(brick)];
    majorant.most = max(majorant.most, brick.extent.most);
    majorant.key += static_cast<uint32_t>(hash_bytes(bytes_of(std::span(&brick, 1)), seed));
  }
  std::vector<Majorant> each;
  each.reserve(bricks.size());
  for (const Brick& brick : bricks) each.push_back(shared[macrocell_of(brick)]);
  return each;
}

void GlowMeter::add(const Brick& brick) {
  const auto& [lower, size, least, most] = brick.extent;
  const double voxels_each = double{size} * size * size / BrickValues::kCount;
  for (int i = 0; i < BrickValues::kCount; ++i) {
    const double value = least + double{most - least} * brick.values.samples[i] / BrickValues::kOne;
    sum_ += value * voxels_each;
    sum_of_squares_ += value * value * voxels_each;
  }
}

// The field is taken for a uniform cube that has the same two sums.
float GlowMeter::rate() const {
  constexpr double kCollisions = 6;
  if (sum_ == 0) return 0;
  const double value = sum_of_squares_ / sum_;
  const double side = elementary::pow(sum_ / value, 1.0 / 3);
  return to_float(min<double>(kCollisions / (value * side), VolumeLook::kMostCoefficient));
}

}  // namespace ferry
