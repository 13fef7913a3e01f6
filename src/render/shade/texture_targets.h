#pragma once

#include "render/shade/surface.h"
#include "shading/material/parameter_table.h"

// What a texture's value does to the surface that it is bound to.
namespace ferry {

// How the image's own coordinates change over the surface, flattened against the shading normal.
struct ImageGradients {
  Vec3f x;
  Vec3f y;

  ImageGradients(const UvPoints& uvs, int lane, const UvTransform& transform, Vec3f normal) {
    const Vec3f u = in_lane(uvs.u_gradient, lane);
    const Vec3f v = in_lane(uvs.v_gradient, lane);
    const auto flatten = [&](Vec3f w) { return w - normal * dot(w, normal); };
    x = flatten(u * transform.u_axis.x + v * transform.v_axis.x);
    y = flatten(u * transform.u_axis.y + v * transform.v_axis.y);
  }
};

inline Vec3f bumped(Vec3f normal, const ImageGradients& image, Vec2f slope) {
  return normalize_or(normal - image.x * slope.x - image.y * slope.y, normal);
}

inline UvTransform frame_of(const TextureBinding& normal_map) {
  if (normal_map.normal_frame == NormalFrame::kOfImage) return normal_map.transform;
  return {.v_axis = {0, normal_map.normal_frame == NormalFrame::kOfUvWithVUp ? -1.0f : 1.0f}};
}

inline Vec3f normal_mapped(Vec3f normal, const ImageGradients& image, Rgb texel, float strength) {
  // Maps are made for a tangent that runs along the image's rows, also where the UVs are sheared.
  const Vec3f up = -normalize_or(image.y, Vec3f{});
  const Vec3f along = cross(up, normal);
  const Vec3f right = dot(along, image.x) < 0 ? -along : along;
  const Vec3f tilt = (right * (2 * texel.r - 1) + up * (2 * texel.g - 1)) * strength;
  return normalize_or(normal * (2 * texel.b - 1) + tilt, normal);
}

// Applies a binding that has no math and needs no extras.
inline void apply_plainly(const TextureBinding& binding, const TexelPatch& patch,
                          const UvPoints& uvs, int lane, SurfaceParameters& parameters,
                          Vec3f& normal) {
  const Rgba texel = patch.value();
  if (binding.target == TextureTarget::kNormal) {
    normal = normal_mapped(normal, {uvs, lane, frame_of(binding), normal}, texel.color,
                           binding.strength);
  } else if (binding.target == TextureTarget::kBump) {
    normal = bumped(normal, {uvs, lane, binding.transform, normal},
                    patch.gradient(binding.channel) * binding.strength);
  } else {
    visit_target(binding.target, parameters, [&]<typename T>(T& parameter) {
      if constexpr (std::is_same_v<T, Rgb>) {
        parameter *= texel.color;
      } else {
        parameter *= texel[binding.channel];
      }
    });
  }
}

// One lane's surface while any kind of binding is applied to it. A binding that has no math gives
// the same bits as `apply_plainly` does.
struct TextureStack {
  void apply(const TextureBinding& binding, const TextureMath& math, const TexelPatch& patch,
             const UvPoints& uvs);

  int lane;
  SurfaceParameters& parameters;
  SurfaceExtras& extras;
  Vec3f& normal;
  float& mix_weight;
};

}  // namespace ferry
