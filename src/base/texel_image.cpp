#include "base/texel_image.h"

#include <immintrin.h>

#include "base/math/acescg.h"
#include "base/math/elementary.h"
#include "base/math/packing.h"

namespace ferry {
namespace {

// Converts between linear values and sRGB codes without evaluating the curve.
class SrgbTable {
 public:
  SrgbTable() {
    for (int code = 0; code < 256; ++code) {
      values_[code] = srgb_to_linear(static_cast<float>(code) / 255);
      upper_ends_[code] = srgb_to_linear((static_cast<float>(code) + 0.5f) / 255);
    }
    for (int step = 0, code = 0; step <= kSteps; ++step) {
      while (upper_ends_[code] <= static_cast<float>(step) / kSteps) ++code;
      first_codes_[step] = static_cast<uint8_t>(code);
    }
  }

  const float* values() const { return values_.data(); }
  float decode(uint32_t code) const { return values_[code & 0xff]; }
  uint32_t encode(float linear) const {
    linear = clamp(linear, 0.0f, 1.0f);
    const uint32_t code = first_codes_[static_cast<int>(linear * kSteps)];
    return code + (upper_ends_[code] <= linear ? 1 : 0);
  }

 private:
  static constexpr int kSteps = 4096;  // Finer than the closest two codes.

  std::array<float, 256> values_{};
  std::array<float, 256> upper_ends_{};
  std::array<uint8_t, kSteps + 1> first_codes_{};
};

const SrgbTable kSrgb;

uint32_t encode_linear(float value) {
  return static_cast<uint32_t>(clamp(value, 0.0f, 1.0f) * 255 + 0.5f);
}

constexpr auto kLinearValues = [] {
  std::array<float, 256> values{};
  for (size_t code = 0; code < values.size(); ++code) values[code] = static_cast<float>(code) / 255;
  return values;
}();
float decode_linear(uint32_t code) { return kLinearValues[code & 0xff]; }

[[gnu::always_inline]] inline Rgba decode(TexelFormat format, uint32_t texel) {
  switch (format) {
    case TexelFormat::kSrgb8:
      return {{kSrgb.decode(texel), kSrgb.decode(texel >> 8), kSrgb.decode(texel >> 16)},
              decode_linear(texel >> 24)};
    case TexelFormat::kLinear8:
      return {{decode_linear(texel), decode_linear(texel >> 8), decode_linear(texel >> 16)},
              decode_linear(texel >> 24)};
    case TexelFormat::kRgbe: return {SharedExponent<8>::decode(texel), 1};
    case TexelFormat::kFloat: return {Rgb::gray(std::bit_cast<float>(texel)), 1};
    case TexelFormat::kWideRgbe: return {light_from_acescg(SharedExponent<8>::decode(texel)), 1};
  }
  return {};
}

}  // namespace

float srgb_to_linear(float encoded) {
  if (encoded <= 0.04045f) return encoded / 12.92f;
  return static_cast<float>(elementary::pow((encoded + 0.055) / 1.055, 2.4));
}

float linear_to_srgb(float linear) {
  if (linear <= 0.0031308f) return linear * 12.92f;
  return 1.055f * elementary::pow(linear, 1 / 2.4f) - 0.055f;
}

uint32_t encode_texel(TexelFormat format, Rgba value) {
  const Rgb c = value.color;
  switch (format) {
    case TexelFormat::kSrgb8:
      return kSrgb.encode(c.r) | kSrgb.encode(c.g) << 8 | kSrgb.encode(c.b) << 16 |
             encode_linear(value.alpha) << 24;
    case TexelFormat::kLinear8:
      return encode_linear(c.r) | encode_linear(c.g) << 8 | encode_linear(c.b) << 16 |
             encode_linear(value.alpha) << 24;
    case TexelFormat::kRgbe: return static_cast<uint32_t>(SharedExponent<8>::encode(c));
    case TexelFormat::kFloat: return std::bit_cast<uint32_t>(c.r);
    case TexelFormat::kWideRgbe:
      return static_cast<uint32_t>(SharedExponent<8>::encode(acescg_from_rec709(c)));
  }
  return 0;
}

Rgba decode_texel(TexelFormat format, uint32_t texel) { return decode(format, texel); }

std::array<Rgba, 4> decode_texels(TexelFormat format, const std::array<uint32_t, 4>& texels) {
  std::array<Rgba, 4> values;
  const bool has_bytes = format == TexelFormat::kSrgb8 || format == TexelFormat::kLinear8;
  const float* curve = format == TexelFormat::kSrgb8 ? kSrgb.values() : kLinearValues.data();
  for (int i = 0; const uint32_t texel : texels) {
    if (has_bytes) {  // Each is stored whole, since that is how it will be read.
      _mm_storeu_ps(reinterpret_cast<float*>(&values[i++]),
                    _mm_setr_ps(curve[texel & 0xff], curve[texel >> 8 & 0xff],
                                curve[texel >> 16 & 0xff], decode_linear(texel >> 24)));
    } else {
      values[i++] = decode_texel(format, texel);
    }
  }
  return values;
}

}  // namespace ferry
