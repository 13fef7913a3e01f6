#pragma once

#include <bit>

#include "base/rgb.h"
#include "base/vector.h"

// Small encodings of numbers, colours and directions, for blobs and for rays on the wire.
namespace ferry {

// A non-negative float in 16 bits: its whole range, with 8 bits of fraction, rounded to nearest.
class ShortFloat {
 public:
  ShortFloat() = default;
  explicit ShortFloat(float value)
      : bits_(static_cast<uint16_t>(
            (std::bit_cast<uint32_t>(clamp(value, 0.0f, 0x1p127f)) + 0x4000) >> 15)) {}
  float value() const { return std::bit_cast<float>(uint32_t{bits_} << 15); }

 private:
  uint16_t bits_ = 0;
};

// A non-negative colour as three kBits-bit mantissas under one 8-bit exponent, rounded to nearest.
// A colour that has been rounded once is not changed by another trip.
template <int kBits>
struct SharedExponent {
  static uint64_t encode(Rgb color) {
    // Adding half a step first keeps the largest mantissa from rounding up out of its field.
    constexpr uint32_t kHalfStep = 1 << (23 - kBits);
    const Rgb c = {clamp(color.r, 0.0f, 0x1p100f), clamp(color.g, 0.0f, 0x1p100f),
                   clamp(color.b, 0.0f, 0x1p100f)};
    const float largest = max(max_component(c), 0x1p-100f);
    const uint32_t exponent = ((std::bit_cast<uint32_t>(largest) + kHalfStep) >> 23) - (kBits - 1);
    const auto scale = std::bit_cast<float>((254 - exponent) << 23);
    const auto mantissa = [&](float v) {
      return uint64_t{static_cast<uint32_t>(v * scale + 0.5f)};
    };
    return mantissa(c.r) | mantissa(c.g) << kBits | mantissa(c.b) << 2 * kBits |
           uint64_t{exponent} << 3 * kBits;
  }

  static Rgb decode(uint64_t bits) {
    const auto scale = std::bit_cast<float>(static_cast<uint32_t>(bits >> 3 * kBits & 0xff) << 23);
    const auto channel = [&](int i) {
      return static_cast<float>(static_cast<int>(bits >> i * kBits & ((1 << kBits) - 1))) * scale;
    };
    return {channel(0), channel(1), channel(2)};
  }
};

// A direction on the octahedral map, kBits bits a coordinate. The axes are exact, and no direction
// encodes to zero, which is therefore free to mean "none".
template <int kBits>
struct Octahedral {
  static constexpr int kHalf = 1 << (kBits - 1);

  static uint32_t encode(Vec3f v) {
    const Vec3f p = v / (std::abs(v.x) + std::abs(v.y) + std::abs(v.z));
    const Vec2f folded = p.z < 0 ? fold({p.x, p.y}) : Vec2f{p.x, p.y};
    const auto quantize = [](float c) {
      return static_cast<uint32_t>(std::floor(clamp(c, -1.0f, 1.0f) * (kHalf - 1) + 0.5f) + kHalf);
    };
    return quantize(folded.x) | quantize(folded.y) << kBits;
  }

  static Vec3f decode(uint32_t bits) {
    const auto restore = [](uint32_t q) {
      return static_cast<float>(static_cast<int>(q & (2 * kHalf - 1)) - kHalf) / (kHalf - 1);
    };
    const Vec2f p = {restore(bits), restore(bits >> kBits)};
    const float z = 1 - std::abs(p.x) - std::abs(p.y);
    const Vec2f unfolded = z < 0 ? fold(p) : p;
    return normalize(Vec3f{unfolded.x, unfolded.y, z});
  }

 private:
  static Vec2f fold(Vec2f p) {
    return {std::copysign(1 - std::abs(p.y), p.x), std::copysign(1 - std::abs(p.x), p.y)};
  }
};

}  // namespace ferry
