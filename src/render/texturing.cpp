#include "render/texturing.h"

#include "base/activity.h"

namespace ferry {
namespace {

constexpr float kMaxAnisotropy = 8;

// How the image's own coordinates change over the surface, flattened against the shading normal.
struct ImageGradients {
  Vec3f x;
  Vec3f y;

  ImageGradients(const Surface& surface, const UvTransform& transform, Vec3f normal) {
    const auto flatten = [&](Vec3f v) { return v - normal * dot(v, normal); };
    x = flatten(surface.u_gradient * transform.u_axis.x + surface.v_gradient * transform.v_axis.x);
    y = flatten(surface.u_gradient * transform.u_axis.y + surface.v_gradient * transform.v_axis.y);
  }
};

Vec3f bumped(Vec3f normal, const ImageGradients& image, Vec2f slope) {
  return normalize_or(normal - image.x * slope.x - image.y * slope.y, normal);
}

Vec3f normal_mapped(Vec3f normal, const ImageGradients& image, Rgb texel, float strength) {
  // Maps are made for a tangent that runs along the image's rows, also where the UVs are sheared.
  const Vec3f up = -normalize_or(image.y, Vec3f{});
  const Vec3f along = cross(up, normal);
  const Vec3f right = dot(along, image.x) < 0 ? -along : along;
  const Vec3f tilt = (right * (2 * texel.r - 1) + up * (2 * texel.g - 1)) * strength;
  return normalize_or(normal * (2 * texel.b - 1) + tilt, normal);
}

// How much of the ray's footprint one lookup averages.
float footprint_share(TextureTarget target, bool is_sharp) {
  switch (target) {
    // Light sampling reads emission at its finest, so a ray that competes with it must too.
    case TextureTarget::kEmission: return is_sharp ? 1 : 0;
    // The mean of many slopes is flat, and does not shade as they do. See journal/textures.md.
    case TextureTarget::kNormal:
    case TextureTarget::kBump: return is_sharp ? 0.25f : 1;
    default: return 1;
  }
}

void apply(const TextureBinding& binding, const TexelPatch& patch, const Surface& surface,
           TexturedSurface& result) {
  SurfaceParameters& p = result.parameters;
  const Rgba texel = patch.value();
  const float number = texel[binding.channel];
  switch (binding.target) {
    case TextureTarget::kBaseColor: p.base_color *= texel.color; break;
    case TextureTarget::kMetalness: p.metalness *= number; break;
    case TextureTarget::kRoughness: p.roughness *= number; break;
    case TextureTarget::kSpecularWeight: p.specular_weight *= number; break;
    case TextureTarget::kSpecularColor: p.specular_color *= texel.color; break;
    case TextureTarget::kTransmissionWeight: p.transmission_weight *= number; break;
    case TextureTarget::kDiffuseTransmission: p.diffuse_transmission *= texel.color; break;
    case TextureTarget::kCoatWeight: p.coat_weight *= number; break;
    case TextureTarget::kCoatRoughness: p.coat_roughness *= number; break;
    case TextureTarget::kEmission: p.emission *= texel.color; break;
    case TextureTarget::kNormal:
      result.normal = normal_mapped(result.normal, {surface, binding.transform, result.normal},
                                    texel.color, binding.strength);
      break;
    case TextureTarget::kBump:
      result.normal = bumped(result.normal, {surface, binding.transform, result.normal},
                             patch.gradient(binding.channel) * binding.strength);
      break;
    case TextureTarget::kAlpha: break;
  }
}

}  // namespace

float uv_density(Vec3f u_gradient, Vec3f v_gradient) {
  const float steepest = max(length_squared(u_gradient), length_squared(v_gradient));
  return std::sqrt(max(length(cross(u_gradient, v_gradient)), steepest / kMaxAnisotropy));
}

std::optional<TexelPatch> look_up(const SceneIndex& scene, const TextureBinding& binding, Vec2f uv,
                                  float footprint, TexelSource& source) {
  const Doing doing(Activity::kTextures);
  const uint32_t asset = scene.find_asset(binding.texture, AssetKind::kTexture);
  const TextureShape& shape = scene.assets()[asset].asset.shape;
  const UvTransform& transform = binding.transform;
  const float stretch = std::sqrt(std::abs(cross(transform.u_axis, transform.v_axis)));
  const TexelQuad quad = locate_texels(shape, transform.point(uv), footprint * stretch,
                                       binding.wrap_u, binding.wrap_v);
  Texels texels{};
  if (!source.read(asset, quad, texels)) return std::nullopt;
  return TexelPatch::decode(shape.format, quad, texels);
}

std::optional<TexturedSurface> apply_textures(const SceneIndex& scene, const Surface& surface,
                                              float width, bool is_sharp, TexelSource& source) {
  TexturedSurface result{*surface.parameters, surface.smooth_normal};
  if (surface.bindings.empty()) return result;
  const float footprint = width * uv_density(surface.u_gradient, surface.v_gradient);
  bool complete = true;
  for (const TextureBinding& binding : surface.bindings) {
    const float covered = footprint * footprint_share(binding.target, is_sharp);
    if (const auto patch = look_up(scene, binding, surface.uv, covered, source)) {
      apply(binding, *patch, surface, result);
    } else {
      complete = false;
    }
  }
  if (!complete) return std::nullopt;
  return result;
}

}  // namespace ferry
