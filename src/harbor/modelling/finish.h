#pragma once

#include "bake/source.h"
#include "base/sampling/random.h"

namespace ferry::harbor {

// What a surface is made of.
enum class Finish : uint8_t {
  kPlaster,
  kLimewash,
  kBrick,
  kAshlar,
  kRoofTiles,
  kCobbles,
  kFlagstones,
  kPlanks,
  kSteel,
  kCanvas,
  kScrub,
  kWater,
  // These have no texture.
  kMatte,
  kGloss,
  kGlass,
  kLeaves,  // A card that shows a spray of them.
  kLeaf,
  kSkin,
  kEye,
  kFur,
  kBrass,
};

struct Look {
  Finish finish = Finish::kMatte;
  Rgb tint = Rgb::gray(1);
  uint32_t variant = 0;  // Looks that differ in this get textures of their own, if bytes allow.
};

inline constexpr Look kIron = {Finish::kGloss, {0.025f, 0.028f, 0.03f}};
inline constexpr Look kWhitePaint = {Finish::kMatte, {0.82f, 0.8f, 0.75f}};
inline constexpr Look kRope = {Finish::kMatte, {0.09f, 0.06f, 0.04f}};
inline constexpr Look kTimber = {Finish::kPlanks, {0.56f, 0.38f, 0.22f}};
inline constexpr Look kLimestone = {Finish::kAshlar, {0.84f, 0.76f, 0.62f}};
inline constexpr Look kStreet = {Finish::kCobbles, {0.8f, 0.75f, 0.68f}};
inline constexpr Look kPaving = {Finish::kFlagstones, {0.74f, 0.68f, 0.58f}};
inline constexpr Look kVerdigris = {Finish::kSteel, {0.25f, 0.52f, 0.44f}};
inline constexpr Look kSea = {Finish::kWater, {0.012f, 0.075f, 0.085f}};

template <typename T, size_t kCount>
const T& pick(const std::array<T, kCount>& choices, Random& random) {
  return choices[random.below(kCount)];
}

// One texture that a part's surfaces use.
struct Swatch {
  AssetKey key;
  Finish finish;
};

inline constexpr AssetKey kLeafMaskKey = 1;

// The share of a part's texels that a texture of this finish deserves; zero if it has none.
float texture_weight(Finish finish);
TexelFormat texture_format(Finish finish);

// Texture coordinates are in metres. `texture` is ignored by a finish that has none.
std::shared_ptr<const Material> make_material(const Look& look, AssetKey texture);

// A square that tiles, and is unlike that of any other key. Its alpha is the surface's height.
TexelImage paint_texture(const Swatch& swatch, uint32_t side);

}  // namespace ferry::harbor
