#pragma once

#include "base/math/vector.h"

namespace ferry {

// A texture's stable name. Regions refer to textures, masks and prototypes by key and not by
// content, so that repainting one changes no region.
using AssetKey = uint64_t;

enum class Wrap : uint8_t { kRepeat, kClamp, kMirror };

// What a texture drives. Most multiply the parameter of the same name.
enum class TextureTarget : uint8_t {
  kBaseColor,
  kMetalness,
  kRoughness,
  kSpecularWeight,
  kSpecularColor,
  kTransmissionWeight,
  kDiffuseTransmission,
  kCoatWeight,
  kCoatRoughness,
  kEmission,
  kNormal,  // Tangent space, green toward the top of the image; `strength` scales the tilt.
  kBump,    // Height along the normal; `strength` is the length that a value of one stands for.
  kAlpha,   // A cut-out. The key names a mask, which lives with the geometry, or is zero for none.
            // The surface is present with probability value * `strength`.
};

struct UvTransform {
  Vec2f u_axis{1, 0};
  Vec2f v_axis{0, 1};
  Vec2f offset;

  Vec2f vector(Vec2f uv) const { return u_axis * uv.x + v_axis * uv.y; }
  Vec2f point(Vec2f uv) const { return vector(uv) + offset; }
};

struct TextureBinding {
  AssetKey texture = 0;
  UvTransform transform;  // From a mesh's coordinates to the image's, whose origin is top left.
  float strength = 1;
  TextureTarget target = TextureTarget::kBaseColor;
  uint8_t channel = 0;  // Which of red, green, blue and alpha a single number is read from.
  Wrap wrap_u = Wrap::kRepeat;
  Wrap wrap_v = Wrap::kRepeat;
};
static_assert(sizeof(TextureBinding) == 40);

}  // namespace ferry
