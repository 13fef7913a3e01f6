#include "shading/lights/environment_map.h"

#include <numeric>

#include "base/error.h"
#include "base/math/packing.h"
#include "shading/lights/light_controls.h"

namespace ferry {
namespace {

constexpr uint32_t kMaxCells = 1 << 18;
constexpr uint32_t kMaxCellsAcross = 2048;
constexpr uint32_t kLeastCellsAcross = 32;
// How far a coarser grid may raise the mean square of a sample.
constexpr double kMostLoss = 1.04;

// The integral of a tent that spans [-1, 1], from zero.
double tent_up_to(double x) {
  x = clamp(x, -1.0, 1.0);
  return x - x * std::abs(x) / 2;
}

Matrix3d without_scale(const Matrix3d& m) {
  const double longest = max(max(length(m.x), length(m.y)), length(m.z));
  const Matrix3d unit{m.x / longest, m.y / longest, m.z / longest};
  const double scale = elementary::pow(std::abs(unit.determinant()), -1.0 / 3);
  return {unit.x * scale, unit.y * scale, unit.z * scale};
}

// Joins cells for as long as that adds next to no noise. The grid of a smooth sky then stays in the
// processor's cache. See journal/cost-of-a-path.md.
GridDistribution coarsest_fit(std::span<const double> weights, uint32_t columns, uint32_t rows) {
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  const uint32_t widest = std::bit_floor(min(columns, rows) / kLeastCellsAcross);
  for (uint32_t side = std::gcd(widest, std::gcd(columns, rows)); side > 1; side /= 2) {
    std::vector<double> sums(weights.size() / square(side));
    std::vector<double> squares(sums.size());
    for (size_t i = 0; i < weights.size(); ++i) {
      const size_t cell = i / columns / side * (columns / side) + i % columns / side;
      sums[cell] += weights[i];
      squares[cell] += square(weights[i]);
    }
    double mean_square = 0;
    for (size_t cell = 0; cell < sums.size(); ++cell)
      mean_square += sums[cell] > 0 ? squares[cell] * square(side) / sums[cell] : 0;
    if (mean_square <= kMostLoss * total) return {sums, columns / side, rows / side};
  }
  return {weights, columns, rows};
}

}  // namespace

// The texels along one axis that bilinear filtering blends into one cell of the grid.
struct EnvironmentMap::Footprint {
  Footprint(uint32_t cell, uint32_t cells, uint32_t texels) {
    const double start = static_cast<double>(cell) * texels / cells - 0.5;
    const double end = static_cast<double>(cell + 1) * texels / cells - 0.5;
    first = static_cast<int>(std::floor(start));
    for (int texel = first; texel <= std::ceil(end); ++texel) {
      shares.push_back((tent_up_to(end - texel) - tent_up_to(start - texel)) / (end - start));
    }
  }

  int first;  // At least -1.
  std::vector<double> shares;
};

EnvironmentMap::EnvironmentMap(const EnvironmentLight& light,
                               std::shared_ptr<const TexelImage> image)
    : image_(std::move(image)),
      scale_(light.radiance),
      mapping_(light.mapping),
      to_world_(to_float(without_scale(light.to_world))),
      to_image_(to_float(without_scale(light.to_world).inverse())) {
  FERRY_ASSERT(!image_->texels.empty() &&
               image_->texels.size() == size_t{image_->width} * image_->height);
  const double reduction =
      min(1.0, std::sqrt(kMaxCells / static_cast<double>(image_->texels.size())));
  const auto cells_across = [&](uint32_t texels) {
    const auto cells = static_cast<uint32_t>(texels * reduction);
    return clamp(reduction < 1 ? cells / 8 * 8 : cells, kLeastCellsAcross, kMaxCellsAcross);
  };
  const uint32_t columns = cells_across(image_->width);
  const uint32_t rows = cells_across(image_->height);

  std::vector<Footprint> across;
  for (uint32_t column = 0; column < columns; ++column)
    across.emplace_back(column, columns, image_->width);
  std::vector<double> weights;
  weights.reserve(size_t{columns} * rows);
  std::vector<float> solid_angles;
  solid_angles.reserve(weights.capacity());
  for (uint32_t row = 0; row < rows; ++row) {
    const std::vector<double> brightness = mean_brightness(row, rows, across);
    for (uint32_t first = 0; first < columns; first += kLaneCount) {
      const WideVec3 local = mapping_.direction(
          {gather([&](int lane) { return to_float((first + lane + 0.5) / columns); }),
           to_float((row + 0.5) / rows)});
      const Doubles solid_angle = to_double(mapping_.stretch(local)) / (columns * rows);
      const WideVec3 direction = normalize(widen(to_world_) * local);
      for (const int lane : Mask::first(min<size_t>(columns - first, kLaneCount))) {
        weights.push_back(brightness[first + lane] * solid_angle[lane]);
        solid_angles.push_back(to_float(solid_angle[lane]));
        total_ += weights.back();
        moment_ += to_double(in_lane(direction, lane)) * weights.back();
      }
    }
  }
  for (size_t i = 0; total_ > 0 && i < weights.size(); ++i)
    uneven_share_ += max(0.0, weights[i] / total_ - solid_angles[i] / (2 * std::numbers::pi));
  distribution_ = coarsest_fit(weights, columns, rows);
}

Words EnvironmentMap::texels_at(Floats x, Floats y) const {
  const Words index = mapping_.texel_index(x, y, image_->width, image_->height);
  return gather([&](int lane) { return image_->texels[index[lane]]; });
}

WideRgb EnvironmentMap::colors_of(Words texels) const {
  const auto stored = [&] {
    return SharedExponent<8>::decode(texels, texels >> 8, texels >> 16, texels >> 24);
  };
  if (image_->format == TexelFormat::kRgbe) return stored();
  if (image_->format == TexelFormat::kWideRgbe) return light_from_acescg(stored());
  // A float image may hold anything.
  if (image_->format == TexelFormat::kFloat)
    return WideRgb::gray(clamp(float_of_bits(texels), 0, 0x1p100f));
  return gather([&](int lane) { return decode_texel(image_->format, texels[lane]).color; });
}

[[gnu::flatten]] WideRgb EnvironmentMap::filtered(WideVec2 point) const {
  const Floats x = clamp(point.x, 0, 1) * to_float(image_->width) - 0.5f;
  const Floats y = clamp(point.y, 0, 1) * to_float(image_->height) - 0.5f;
  const Floats left = floor(x);
  const Floats top = floor(y);
  const std::array texels = {texels_at(left, top), texels_at(left + 1, top),
                             texels_at(left, top + 1), texels_at(left + 1, top + 1)};
  const auto along = [&](int first) {
    return mix(colors_of(texels[first]), colors_of(texels[first + 1]), x - left);
  };
  const WideRgb color = mix(along(0), along(2), y - top);
  if (has_plain_product()) return color * widen(scale_);
  return gather([&](int lane) { return filtered_light(scale_, in_lane(color, lane)); });
}

bool EnvironmentMap::has_plain_product() const {
  return (image_->format != TexelFormat::kWideRgbe && !is_beyond_rec709(scale_)) ||
         scale_ == Rgb::gray(scale_.r);
}

std::vector<double> EnvironmentMap::mean_brightness(uint32_t row, uint32_t rows,
                                                    std::span<const Footprint> across) const {
  const Footprint down(row, rows, image_->height);
  // Colours with negative channels could give a bright cell no weight.
  const Rgb weights = has_plain_product() ? scale_ : Rgb::gray(average(scale_));
  const Vec3<Doubles> scale = widen(Vec3d{weights.r, weights.g, weights.b} / 3.0);
  // Of each column of texels, from the one before the first to the one after the last.
  std::vector<Doubles> columns(divide_up<uint32_t>(image_->width + 2, kLaneCount));
  for (size_t i = 0; i < down.shares.size(); ++i) {
    const Floats y = static_cast<float>(down.first + static_cast<int>(i));
    Floats x = gather([](int lane) { return static_cast<float>(lane - 1); });
    for (Doubles& sum : columns) {
      const WideRgb color = colors_of(texels_at(x, y));
      sum = sum + dot(scale, to_double(WideVec3{color.r, color.g, color.b})) * down.shares[i];
      x = x + kLaneCount;
    }
  }
  std::vector<double> means;
  for (const Footprint& cell : across) {
    double& mean = means.emplace_back();
    for (uint32_t x = cell.first + 1; const double share : cell.shares) {
      mean += columns[x / kLaneCount][static_cast<int>(x % kLaneCount)] * share;
      ++x;
    }
  }
  return means;
}

LightSamples EnvironmentMap::sample(const Receivers& receivers, WideVec2 u) const {
  const WideVec3 direction =
      normalize(widen(to_world_) * mapping_.direction(distribution_.sample(u)));
  // Looking the direction up again gives exactly what a ray that escapes along it will find.
  const Emissions found = emission(receivers, direction);
  return {direction, kInfinity, found.radiance, found.pdf};
}

Emissions EnvironmentMap::emission(const Receivers& receivers, const WideVec3& direction) const {
  const WideVec3 turned = widen(to_image_) * direction;
  const Floats shrink = 1 / length(turned);
  const WideVec3 local = turned * shrink;
  const WideVec2 point = mapping_.point(local);
  // A matrix that is not a rotation changes solid angles by the cube of its change in length.
  const Floats pdf =
      distribution_.density(point) / mapping_.stretch(local) * (shrink * shrink * shrink);
  return {filtered(point),
          select(dot(direction, receivers.normal) < -Receiver::kHorizonSlack, 0, pdf)};
}

// The first two spherical harmonics of the clamped cosine.
Doubles EnvironmentMap::irradiance_guess(const Receivers& receivers) const {
  const Doubles facing = total_ / 4 + dot(widen(moment_), to_double(receivers.normal)) / 2;
  return select(receivers.is_lit_from_both_sides(), total_ / 2, max(facing, total_ / 32));
}

size_t EnvironmentMap::resident_bytes() const { return distribution_.resident_bytes(); }

}  // namespace ferry
