#pragma once

#include "base/math/rgb.h"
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

  // The rest need a region that is extended.
  kSheenColor,
  kSheenRoughness,
  kAnisotropy,
  kCoatAnisotropy,
  kAnisotropyRotation,
  kAnisotropyDirection,  // Red and green are a direction, as in a normal map. Its angle is added.
  kCoatColor,
  kMixWeight,   // Not a parameter: see TextureBlend::kMix.
  kBaseNormal,  // As kNormal, but the coat keeps the mesh's own normal.
  kNetwork,     // An image of the material's program. A table's `strength` counts its channels.

  kOfFirstRow = 32,  // The other parameters follow, as parameter_table.h lists them.
};

struct UvTransform {
  Vec2f u_axis{1, 0};
  Vec2f v_axis{0, 1};
  Vec2f offset;

  Vec2f vector(Vec2f uv) const { return u_axis * uv.x + v_axis * uv.y; }
  Vec2f point(Vec2f uv) const { return vector(uv) + offset; }
  friend bool operator==(const UvTransform&, const UvTransform&) = default;
};

// Along what a normal map's red and green lie. A file's tangents come from its mesh's coordinates,
// however the image is laid on those.
enum NormalFrame : uint8_t { kOfImage, kOfUvWithVDown, kOfUvWithVUp };

struct TextureBinding {
  AssetKey texture = 0;
  UvTransform transform;  // From a mesh's coordinates to the image's, whose origin is top left.
  float strength = 1;
  TextureTarget target = TextureTarget::kBaseColor;
  uint8_t channel : 4 = 0;  // Which of red, green, blue and alpha a single number is read from.
  uint8_t uv_set : 2 = 0;   // One for a mesh's second set of coordinates.
  uint8_t normal_frame : 2 = NormalFrame::kOfImage;
  Wrap wrap_u = Wrap::kRepeat;
  Wrap wrap_v = Wrap::kRepeat;
};
static_assert(sizeof(TextureBinding) == 40);

enum class TextureBlend : uint8_t {
  kMultiply,
  kAdd,
  kMix,  // Toward the value, by the weight that the material's last kMixWeight binding gave.
};

// For a binding that does more than to multiply its target by a texel. Its value is texel * scale +
// bias, which is blended into the target. A material's bindings apply in order, so they can stack
// several images on one target, whatever the coordinates of each.
struct TextureMath {
  Rgb scale = Rgb::gray(1);  // A single number uses the red of these two.
  Rgb bias;
  TextureBlend blend = TextureBlend::kMultiply;  // Normals, bumps and directions ignore it.
  uint8_t is_gray = 0;           // A colour takes all three channels from the binding's `channel`.
  uint8_t is_black_outside = 0;  // Beyond the edges of the image the texel is zero.
  uint8_t unused = 0;

  friend bool operator==(const TextureMath&, const TextureMath&) = default;
};
static_assert(sizeof(TextureMath) == 28);

}  // namespace ferry
