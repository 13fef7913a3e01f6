#include "shading/lights/ies_profile.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr float kMostCandelas = 1e12f;
// Where a layer may start, as shares of the peak.
constexpr std::array<float, IesProfile::kMostLayers - 1> kLevels = {1.0f / 64, 1.0f / 8};
// It does so only if its cone is at most this share of the one below.
constexpr double kMostOfLowerCone = 0.5;

// A cone's solid angle over 2 pi.
double versine(double angle) { return 2 * square(elementary::sin(angle / 2)); }

}  // namespace

IesProfile::IesProfile(const TexelImage& image, const std::string& name)
    : columns_(image.width), rows_(image.height) {
  if (image.format != TexelFormat::kFloat || rows_ < 2)
    throw BadInput("{}: is not an IES profile", name);
  values_.reserve(image.texels.size());
  for (const uint32_t texel : image.texels) {
    const float value = values_.emplace_back(decode_texel(image.format, texel).color.r);
    if (!(value >= 0 && value <= kMostCandelas))
      throw BadInput("{}: has an intensity of {}", name, value);
    peak_ = max(peak_, value);
  }
  if (peak_ == 0) return;

  layers_.push_back({0, peak_, angle_above(0)});
  for (const float share : kLevels) {
    const Layer upper{peak_ * share, peak_, angle_above(peak_ * share)};
    if (versine(upper.angle) > kMostOfLowerCone * versine(layers_.back().angle)) continue;
    layers_.back().top = upper.bottom;
    layers_.push_back(upper);
  }
  for (Layer& layer : layers_) layer.mean = mean_of(layer);
}

float IesProfile::candelas(Vec3f direction) const {
  const float from_axis =
      elementary::atan2(std::sqrt(square(direction.x) + square(direction.y)), direction.z);
  const float y = max(0.0f, from_axis * kInversePi) * static_cast<float>(rows_ - 1);
  const uint32_t upper = min(static_cast<uint32_t>(y), rows_ - 2);
  const float turns = elementary::atan2(direction.y, direction.x) * (kInversePi / 2);
  const float x = max(0.0f, turns - std::floor(turns)) * static_cast<float>(columns_);
  const uint32_t left = min(static_cast<uint32_t>(x), columns_ - 1);
  const auto in_row = [&](uint32_t index) {
    return mix(row(index)[left], row(index)[(left + 1) % columns_], x - static_cast<float>(left));
  };
  return mix(in_row(upper), in_row(upper + 1), y - static_cast<float>(upper));
}

size_t IesProfile::resident_bytes() const { return allocated_bytes(values_, layers_); }

double IesProfile::angle_of_row(double index) const {
  return std::numbers::pi * clamp(index / (rows_ - 1), 0.0, 1.0);
}

// The angle beyond which no direction is brighter than the level.
double IesProfile::angle_above(float level) const {
  uint32_t end = rows_;
  while (end > 0 && std::ranges::max(row(end - 1)) <= level) --end;
  return angle_of_row(end);
}

double IesProfile::mean_of(const Layer& layer) const {
  double integral = 0;
  for (uint32_t index = 0; index < rows_; ++index) {
    double sum = 0;
    for (const float value : row(index)) sum += layer.share_of(value);
    integral +=
        sum / columns_ * (versine(angle_of_row(index + 0.5)) - versine(angle_of_row(index - 0.5)));
  }
  return integral / versine(layer.angle);
}

}  // namespace ferry
