#pragma once

#include "import/udim_sink.h"

namespace ferry {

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
// Graphs of textures are folded into this form. A number has it in all three channels.
struct Texture {
  Rgb factor;
  std::shared_ptr<const Pattern> pattern;
  UvTransform transform;
  Wrap wrap = Wrap::kRepeat;

  static Texture constant(float value) { return {Rgb::gray(value)}; }

  float number() const { return factor.g; }
  bool is_constant(float value) const { return !pattern && factor == Rgb::gray(value); }
  uint64_t hash() const;
  TextureBinding binding(TextureTarget target) const;
};

// In pbrt and USD v runs up an image, and in Ferry it runs down.
inline constexpr UvTransform kFlipV{{1, 0}, {0, -1}, {0, 1}};

// What a texture is for. It decides how its image is decoded and stored. A wide colour may be
// beyond Rec. 709, and is only ever computed from others.
enum class TextureUse { kColor, kNumber, kCoverage, kWideColor };

// Fills in some results. For each in turn, it is given a texel of every input.
using TexelFunction = std::function<void(std::span<const Rgba>, std::span<Rgb>)>;

// A function of textures, texel by texel. `operation` names it, with any parameters that it has,
// since a push takes two results with the same operation and inputs to be equal. It is exact if the
// inputs are `aligned`; otherwise it holds the unit square of uv, and repeats. UDIM sets are
// combined tile by tile. Throws BadInput if one meets any image but an aligned set.
Texture combine(std::string_view operation, TextureUse use, const TexelFunction& function,
                const std::vector<Texture>& inputs);
// The same for the colours of up to three.
Texture combine(std::string_view operation, TextureUse use,
                const std::function<Rgb(Rgb, Rgb, Rgb)>& function, const Texture& a,
                const Texture& b = {}, const Texture& c = {});
bool aligned(const std::vector<Texture>& textures);

Texture multiply(TextureUse use, const Texture& a, const Texture& b);
Texture blend(TextureUse use, const Texture& a, const Texture& b, const Texture& amount);

// An image computed from the position in it, each coordinate from 0 to 1.
std::shared_ptr<const Pattern> draw_pattern(AssetKey key, TextureUse use,
                                            std::function<Rgb(Vec2f)> color_at);

// As padding.h describes, and for a UDIM set tile by tile.
std::shared_ptr<const Pattern> padded(const Pattern& colors, const Pattern& mask);
bool have_one_mapping(const TextureBinding& a, const TextureBinding& b);

// Makes a normal map follow the mesh's own uv, if its transform turns or mirrors the image.
void keep_to_mesh_tangents(TextureBinding& normal_map, NormalFrame frame);

// Gives the sink the pattern's image, and those of its tiles, as textures or as masks.
void add_images(const Pattern& pattern, void (SceneSink::*add)(ImageSource), UdimSink& sink);

}  // namespace ferry
