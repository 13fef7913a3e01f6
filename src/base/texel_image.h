#pragma once

#include <array>
#include <vector>

#include "base/math/rgb.h"

namespace ferry {

// Every texel is four bytes, so that every texture page has the same size.
enum class TexelFormat : uint32_t {
  kSrgb8,    // Red, green and blue under the sRGB curve, and linear alpha.
  kLinear8,  // Four linear channels.
  kRgbe,     // Non-negative colour of any brightness; alpha is one.
  kFloat,    // One value, such as a height, seen in red, green and blue; alpha is one.
  // As kRgbe, but stored in ACEScg. Like all the others it is encoded from Rec. 709 and decoded to
  // it, where it may have a negative channel.
  kWideRgbe,
};
inline constexpr TexelFormat kLastTexelFormat = TexelFormat::kWideRgbe;

struct Rgba {
  Rgb color;
  float alpha = 1;

  float operator[](int channel) const { return channel == 3 ? alpha : color[channel]; }
  friend Rgba operator+(Rgba a, Rgba b) { return {a.color + b.color, a.alpha + b.alpha}; }
  friend Rgba operator*(Rgba a, float s) { return {a.color * s, a.alpha * s}; }
};

float srgb_to_linear(float encoded);
float linear_to_srgb(float linear);

// To and from linear values. Encoding clamps to what the format holds, and rounds to nearest.
uint32_t encode_texel(TexelFormat format, Rgba value);
Rgba decode_texel(TexelFormat format, uint32_t texel);
// The same, for the corners of a lookup.
std::array<Rgba, 4> decode_texels(TexelFormat format, const std::array<uint32_t, 4>& texels);

// Rows from the top. Texture coordinate (0, 0) is the top left corner, as in glTF.
struct TexelImage {
  uint32_t width = 0;
  uint32_t height = 0;
  TexelFormat format = TexelFormat::kSrgb8;
  std::vector<uint32_t> texels;

  Rgba at(uint32_t x, uint32_t y) const {
    return decode_texel(format, texels[size_t{y} * width + x]);
  }
};

}  // namespace ferry
