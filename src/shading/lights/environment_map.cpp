#include "shading/lights/environment_map.h"

#include "base/bytes.h"
#include "base/error.h"

namespace ferry {
namespace {

constexpr uint32_t kMaxCells = 1 << 18;
constexpr uint32_t kMaxCellsAcross = 2048;
constexpr uint32_t kLeastCellsAcross = 32;

// The texels along one axis that bilinear filtering blends into one cell of the grid.
struct Footprint {
  Footprint(uint32_t cell, uint32_t cells, uint32_t texels)
      : start(static_cast<double>(cell) * texels / cells - 0.5),
        end(static_cast<double>(cell + 1) * texels / cells - 0.5),
        first(static_cast<int>(std::floor(start))),
        last(static_cast<int>(std::ceil(end))) {}

  // The integral of a texel's tent over the cell.
  double weight(int texel) const { return tent_up_to(end - texel) - tent_up_to(start - texel); }

  static double tent_up_to(double x) {
    x = clamp(x, -1.0, 1.0);
    return x - x * std::abs(x) / 2;
  }

  double start;
  double end;
  int first;
  int last;
};

Matrix3d without_scale(const Matrix3d& m) {
  const double longest = max(max(length(m.x), length(m.y)), length(m.z));
  const Matrix3d unit{m.x / longest, m.y / longest, m.z / longest};
  const double scale = elementary::pow(std::abs(unit.determinant()), -1.0 / 3);
  return {unit.x * scale, unit.y * scale, unit.z * scale};
}

}  // namespace

EnvironmentMap::EnvironmentMap(const EnvironmentLight& light, TexelImage image)
    : image_(std::move(image)),
      scale_(light.radiance),
      mapping_(light.mapping),
      to_world_(to_float(without_scale(light.to_world))),
      to_image_(to_float(without_scale(light.to_world).inverse())) {
  FERRY_ASSERT(!image_.texels.empty() &&
               image_.texels.size() == size_t{image_.width} * image_.height);
  const double reduction =
      min(1.0, std::sqrt(kMaxCells / static_cast<double>(image_.texels.size())));
  const auto cells_across = [&](uint32_t texels) {
    return clamp(static_cast<uint32_t>(texels * reduction), kLeastCellsAcross, kMaxCellsAcross);
  };
  const uint32_t columns = cells_across(image_.width);
  const uint32_t rows = cells_across(image_.height);

  std::vector<double> weights;
  weights.reserve(size_t{columns} * rows);
  for (uint32_t row = 0; row < rows; ++row) {
    for (uint32_t column = 0; column < columns; ++column) {
      const Vec3f direction = mapping_.direction(
          {static_cast<float>((column + 0.5) / columns), static_cast<float>((row + 0.5) / rows)});
      const double solid_angle = double{mapping_.stretch(direction)} / (columns * rows);
      weights.push_back(mean_brightness(column, columns, row, rows) * solid_angle);
      total_ += weights.back();
      moment_ += to_double(normalize(to_world_ * direction)) * weights.back();
    }
  }
  distribution_ = GridDistribution(weights, columns, rows);
}

Rgb EnvironmentMap::texel(int x, int y) const {
  const size_t index =
      mapping_.texel_index(x, y, static_cast<int>(image_.width), static_cast<int>(image_.height));
  const Rgb color = decode_texel(image_.format, image_.texels[index]).color;
  // A float image may hold anything.
  return image_.format == TexelFormat::kFloat ? Rgb::gray(clamp(color.r, 0.0f, 0x1p100f)) : color;
}

Rgb EnvironmentMap::filtered(Vec2f point) const {
  const float x = clamp(point.x, 0.0f, 1.0f) * static_cast<float>(image_.width) - 0.5f;
  const float y = clamp(point.y, 0.0f, 1.0f) * static_cast<float>(image_.height) - 0.5f;
  const auto left = static_cast<int>(std::floor(x));
  const auto top = static_cast<int>(std::floor(y));
  const auto along = [&](int row) {
    return mix(texel(left, row), texel(left + 1, row), x - std::floor(x));
  };
  return mix(along(top), along(top + 1), y - std::floor(y)) * scale_;
}

double EnvironmentMap::mean_brightness(uint32_t column, uint32_t columns, uint32_t row,
                                       uint32_t rows) const {
  const Footprint across(column, columns, image_.width);
  const Footprint down(row, rows, image_.height);
  const Vec3d scale{scale_.r, scale_.g, scale_.b};
  double sum = 0;
  for (int y = down.first; y <= down.last; ++y) {
    double along_row = 0;
    for (int x = across.first; x <= across.last; ++x) {
      const Rgb color = texel(x, y);
      along_row += dot(scale, Vec3d{color.r, color.g, color.b}) * across.weight(x);
    }
    sum += along_row * down.weight(y);
  }
  return sum / (3 * (across.end - across.start) * (down.end - down.start));
}

std::optional<LightSample> EnvironmentMap::sample(const Receiver& receiver, Vec2f u) const {
  const Vec3f direction = normalize(to_world_ * mapping_.direction(distribution_.sample(u)));
  if (dot(direction, receiver.normal) < -Receiver::kHorizonSlack) return std::nullopt;
  // Looking the direction up again gives just what a ray that escapes along it will find.
  const Emission found = emission(receiver, direction);
  return LightSample{direction, kInfinity, found.radiance, found.pdf, false};
}

Emission EnvironmentMap::emission(const Receiver& receiver, Vec3f direction) const {
  const Vec3f turned = to_image_ * direction;
  const float shrink = 1 / length(turned);
  const Vec3f local = turned * shrink;
  const Vec2f point = mapping_.point(local);
  if (dot(direction, receiver.normal) < -Receiver::kHorizonSlack) return {filtered(point), 0};
  // A matrix that is not a rotation changes solid angles by the cube of its change in length.
  const float pdf = distribution_.density(point) / mapping_.stretch(local);
  return {filtered(point), pdf * (shrink * shrink * shrink)};
}

// The first two spherical harmonics of the clamped cosine.
double EnvironmentMap::irradiance_guess(const Receiver& receiver) const {
  if (receiver.is_lit_from_both_sides()) return total_ / 2;
  return max(total_ / 4 + dot(moment_, to_double(receiver.normal)) / 2, total_ / 32);
}

size_t EnvironmentMap::resident_bytes() const {
  return allocated_bytes(image_.texels) + distribution_.resident_bytes();
}

}  // namespace ferry
