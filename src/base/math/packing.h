#pragma once

#include <array>

#include "base/math/rgb.h"
#include "base/math/vector.h"

// Small encodings of numbers, colours and directions, for blobs and for rays on the wire.
namespace ferry {

// A non-negative float in 16 bits: its whole range, with 8 bits of fraction, rounded to nearest.
class ShortFloat {
 public:
  ShortFloat() = default;
  explicit ShortFloat(float value) : bits_(static_cast<uint16_t>(encode(value))) {}
  float value() const { return float_of_bits(uint32_t{bits_} << 15); }

  // What would be left of `value`.
  template <Real T>
  static T rounded(T value) {
    return float_of_bits(encode(value) << 15);
  }

 private:
  template <Real T>
  static auto encode(T value) -> decltype(bits_of(value)) {
    return (bits_of(clamp(value, T(0), T(0x1p127f))) + 0x4000) >> 15;
  }

  uint16_t bits_ = 0;
};

// A non-negative colour as three kBits-bit mantissas under one 8-bit exponent, rounded to nearest.
// A colour that has been rounded once is not changed by another trip.
template <int kBits>
struct SharedExponent {
  static uint64_t encode(Rgb color) {
    const auto [r, g, b, exponent] = fields(color);
    return r | uint64_t{g} << kBits | uint64_t{b} << 2 * kBits | uint64_t{exponent} << 3 * kBits;
  }

  // The three mantissas, and the exponent.
  template <Real T>
  static auto fields(RgbOf<T> color) {
    // Adding half a step first keeps the largest mantissa from rounding up out of its field.
    constexpr uint32_t kHalfStep = 1 << (23 - kBits);
    const auto in_range = [](T v) { return clamp(v, T(0), T(0x1p100f)); };
    const RgbOf<T> c = {in_range(color.r), in_range(color.g), in_range(color.b)};
    const T largest = max(max_component(c), T(0x1p-100f));
    const auto exponent = ((bits_of(largest) + kHalfStep) >> 23) - (kBits - 1);
    const T scale = float_of_bits((254 - exponent) << 23);
    const auto mantissa = [&](T v) { return whole_part(v * scale + 0.5f); };
    return std::array{mantissa(c.r), mantissa(c.g), mantissa(c.b), exponent};
  }

  static Rgb decode(uint64_t bits) {
    const auto field = [&](int i) { return static_cast<uint32_t>(bits >> i * kBits); };
    return decode(field(0), field(1), field(2), field(3));
  }

  // From words whose low bits are the fields.
  template <typename Word>
  static auto decode(Word r, Word g, Word b, Word exponent) {
    const auto scale = float_of_bits((exponent & 0xff) << 23);
    const auto channel = [&](Word word) { return to_float(word & ((1U << kBits) - 1)) * scale; };
    return RgbOf<decltype(channel(r))>{channel(r), channel(g), channel(b)};
  }
};

// A direction on the octahedral map, kBits bits a coordinate. The axes are exact, and no direction
// encodes to zero, which is therefore free to mean "none".
template <int kBits>
struct Octahedral {
  static constexpr int kHalf = 1 << (kBits - 1);

  template <Real T = float>
  static auto encode(Vec3<T> v) {
    const Vec3<T> p = v / (abs(v.x) + abs(v.y) + abs(v.z));
    const Vec2<T> folded = fold_below(p);
    const auto quantize = [](T c) {
      return whole_part(floor(clamp(c, T(-1), T(1)) * (kHalf - 1) + 0.5f) + kHalf);
    };
    return quantize(folded.x) | quantize(folded.y) << kBits;
  }

  template <typename Word>
  static auto decode(Word bits) {
    const auto restore = [](auto q) {
      return (to_float(q & (2U * kHalf - 1)) - kHalf) / (kHalf - 1);
    };
    using T = decltype(restore(bits));
    const T x = restore(bits);
    const T y = restore(bits >> kBits);
    const T z = 1 - abs(x) - abs(y);
    const Vec2<T> unfolded = fold_below<T>({x, y, z});
    return normalize(Vec3<T>{unfolded.x, unfolded.y, z});
  }

 private:
  template <Real T>
  static Vec2<T> fold_below(Vec3<T> p) {
    return select(p.z < 0, Vec2<T>{copysign(1 - abs(p.y), p.x), copysign(1 - abs(p.x), p.y)},
                  Vec2<T>{p.x, p.y});
  }
};

}  // namespace ferry
