#include "shading/lights/ies_profile.h"

#include <numeric>

#include "base/bytes.h"
#include "base/error.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr float kMostCandelas = 1e12f;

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
  double integral = 0;
  for (uint32_t index = 0; index < rows_; ++index) {
    const double sum = std::accumulate(row(index).begin(), row(index).end(), 0.0);
    if (sum > 0) reach_ = angle_of_row(index + 1);
    integral +=
        sum / columns_ * (versine(angle_of_row(index + 0.5)) - versine(angle_of_row(index - 0.5)));
  }
  if (reach_ > 0) mean_ = integral / versine(reach_);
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

size_t IesProfile::resident_bytes() const { return allocated_bytes(values_); }

double IesProfile::angle_of_row(double index) const {
  return std::numbers::pi * clamp(index / (rows_ - 1), 0.0, 1.0);
}

}  // namespace ferry
