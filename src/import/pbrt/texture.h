#pragma once

#include "import/udim.h"

namespace ferry::pbrt {

// An image that is not made until the baker wants it.
struct Pattern {
  ImageSource source;
  uint32_t width = 0;
  uint32_t height = 0;
  uint64_t steps = 1;  // How many images must be made on the way to this one, itself included.
  // Of a UDIM set. The image above then shows only where there is no tile.
  std::map<UdimNumber, std::shared_ptr<const Pattern>> tiles;
};

// All that Ferry's material can take for one input: a constant, or a constant times an image.
// pbrt's texture graphs are folded into this form. A number has it in all three channels.
struct Texture {
  Rgb factor;
  std::shared_ptr<const Pattern> pattern;
  UvTransform transform;
  Wrap wrap = Wrap::kRepeat;

  static Texture constant(float value) { return {Rgb::gray(value)}; }

  float number() const { return factor.g; }
  uint64_t hash() const;
  TextureBinding binding(TextureTarget target) const;
};

// pbrt's v runs up an image, and Ferry's runs down it.
inline constexpr UvTransform kFlipV{{1, 0}, {0, -1}, {0, 1}};

// What a texture is for. It decides how its image is decoded and stored.
enum class TextureUse { kColor, kNumber, kCoverage };

using TexelFunction = std::function<Rgb(Rgb, Rgb, Rgb)>;

// A function of up to three textures, texel by texel. `operation` names it, for the result's key.
// It is exact if the inputs are `aligned`; otherwise it holds the unit square of uv, and repeats.
// UDIM sets are combined tile by tile. Throws BadInput if one meets any image but an aligned set.
Texture combine(std::string_view operation, TextureUse use, const TexelFunction& function,
                const Texture& a, const Texture& b = {}, const Texture& c = {});
bool aligned(const Texture& a, const Texture& b, const Texture& c = {});

Texture multiply(TextureUse use, const Texture& a, const Texture& b);
Texture blend(TextureUse use, const Texture& a, const Texture& b, const Texture& amount);

// An image computed from the position in it, each coordinate from 0 to 1.
std::shared_ptr<const Pattern> draw_pattern(AssetKey key, TextureUse use,
                                            std::function<Rgb(Vec2f)> color_at);

}  // namespace ferry::pbrt
