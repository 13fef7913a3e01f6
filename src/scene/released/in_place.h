#pragma once

#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <cstddef>

#include "scene/region.h"
#include "scene/released/layouts.h"
#include "scene/scene_index.h"

// The proof that today's types can view the released records where they lie. If a change fails an
// assertion here, undo it and add a section, or else have convert.cpp translate that record.
namespace ferry::released {

// The released record that today's type `Now` starts with.
template <typename Now>
struct Origin;

#define FERRY_KEEPS_MEMBER(unused, Now, member)                                 \
  static_assert(offsetof(Now, member) == offsetof(Origin<Now>::Type, member) && \
                sizeof(Now::member) == sizeof(Origin<Now>::Type::member));
#define FERRY_STARTS_AS(Now, Then, ...) \
  template <>                           \
  struct Origin<Now> {                  \
    using Type = Then;                  \
  };                                    \
  BOOST_PP_SEQ_FOR_EACH(FERRY_KEEPS_MEMBER, Now, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))
#define FERRY_IS_AS(Now, Then, ...)       \
  FERRY_STARTS_AS(Now, Then, __VA_ARGS__) \
  static_assert(sizeof(Now) == sizeof(Then))

FERRY_IS_AS(ferry::Box, Box, lower, upper);
FERRY_IS_AS(ferry::BvhNode, BvhNode, corner, step, first_node, first_item, planes, offset, count);
FERRY_IS_AS(ferry::RegionVertex, RegionVertex, position, normal);
FERRY_IS_AS(ferry::RegionTriangle, RegionTriangle, vertices, surface, index);
FERRY_IS_AS(ferry::RegionSurface, RegionSurface, mesh, material, cut_out);
FERRY_IS_AS(ferry::SurfaceParameters, SurfaceParameters, base_color, metalness, roughness,
            specular_weight, specular_color, ior, transmission_weight, thin_walled,
            diffuse_transmission, coat_weight, coat_roughness, coat_ior, coat_darkening,
            coat_absorption, emission, emits_both_sides, diffuse_weight);
FERRY_IS_AS(ferry::RegionMaterial, RegionMaterial, name, object, first_binding, binding_count,
            parameters);
FERRY_IS_AS(ferry::UvTransform, UvTransform, u_axis, v_axis, offset);
FERRY_IS_AS(ferry::TextureBinding, TextureBinding, texture, transform, strength, target, wrap_u,
            wrap_v);
FERRY_IS_AS(ferry::Pose, Pose, to_object, position, object);
FERRY_IS_AS(ferry::StoredInstance, StoredInstance, id, prototype, bounds, pose);
FERRY_IS_AS(ferry::BlobId, BlobId, high, low);
FERRY_IS_AS(SceneIndex::RegionRecord, RegionRecord, blob, bytes, first_companion, companion_count);
FERRY_IS_AS(ferry::TextureShape, TextureShape, width, height, format);
FERRY_IS_AS(ferry::Asset, Asset, key, blob, bytes, kind, shape, fingerprint);
FERRY_IS_AS(SceneIndex::AssetRecord, AssetRecord, asset, home);
FERRY_IS_AS(ferry::EmissiveTriangle, EmissiveTriangle, id, corners, uvs, emission, mean_texture,
            both_sides, slack, object, texture);
FERRY_IS_AS(SceneMap::Tree, MapTree, prototype, first_node, node_count, first_item, item_count);

// These two may grow at their ends.
FERRY_STARTS_AS(ferry::SurfaceExtras, SurfaceExtras, sheen_color, sheen_roughness, anisotropy,
                coat_anisotropy, anisotropy_rotation, anisotropy_model, coat_color)
FERRY_STARTS_AS(ferry::TextureMath, TextureMath, scale, bias, blend, is_gray, is_black_outside)

#undef FERRY_IS_AS
#undef FERRY_STARTS_AS
#undef FERRY_KEEPS_MEMBER

// Whether these are numbered from zero, in this order. An enum too may grow at its end.
template <typename... Values>
consteval bool count_from_zero(Values... values) {
  int next = 0;
  return ((static_cast<int>(values) == next++) && ...);
}

consteval bool has_released_targets() {
  using enum TextureTarget;
  return count_from_zero(kBaseColor, kMetalness, kRoughness, kSpecularWeight, kSpecularColor,
                         kTransmissionWeight, kDiffuseTransmission, kCoatWeight, kCoatRoughness,
                         kEmission, kNormal, kBump, kAlpha, kSheenColor, kSheenRoughness,
                         kAnisotropy, kCoatAnisotropy, kAnisotropyRotation, kAnisotropyDirection,
                         kCoatColor, kMixWeight, kBaseNormal);
}
static_assert(has_released_targets());
static_assert(count_from_zero(Wrap::kRepeat, Wrap::kClamp, Wrap::kMirror));
static_assert(count_from_zero(kOfImage, kOfUvWithVDown, kOfUvWithVUp));
static_assert(count_from_zero(TextureBlend::kMultiply, TextureBlend::kAdd, TextureBlend::kMix));
static_assert(count_from_zero(AnisotropyModel::kOpenPbr, AnisotropyModel::kGltf));
static_assert(count_from_zero(TexelFormat::kSrgb8, TexelFormat::kLinear8, TexelFormat::kRgbe,
                              TexelFormat::kFloat));
static_assert(count_from_zero(AssetKind::kTexture, AssetKind::kMask, AssetKind::kPrototype,
                              AssetKind::kShotImage));

}  // namespace ferry::released
