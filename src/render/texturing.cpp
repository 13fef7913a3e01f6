#include "render/texturing.h"

#include "base/system/activity.h"

namespace ferry {
namespace {

constexpr float kMaxAnisotropy = 8;

// How the image's own coordinates change over the surface, flattened against the shading normal.
struct ImageGradients {
  Vec3f x;
  Vec3f y;

  ImageGradients(const Surfaces& surfaces, int lane, const UvTransform& transform, Vec3f normal) {
    const Vec3f u = in_lane(surfaces.u_gradient, lane);
    const Vec3f v = in_lane(surfaces.v_gradient, lane);
    const auto flatten = [&](Vec3f w) { return w - normal * dot(w, normal); };
    x = flatten(u * transform.u_axis.x + v * transform.v_axis.x);
    y = flatten(u * transform.u_axis.y + v * transform.v_axis.y);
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

void apply_patch(const TextureBinding& binding, const TexelPatch& patch, const Surfaces& surfaces,
                 int lane, SurfaceParameters& p, Vec3f& normal) {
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
      normal = normal_mapped(normal, {surfaces, lane, binding.transform, normal}, texel.color,
                             binding.strength);
      break;
    case TextureTarget::kBump:
      normal = bumped(normal, {surfaces, lane, binding.transform, normal},
                      patch.gradient(binding.channel) * binding.strength);
      break;
    case TextureTarget::kAlpha: break;
  }
}

}  // namespace

Floats uv_density(const WideVec3& u_gradient, const WideVec3& v_gradient) {
  const Floats steepest = max(length_squared(u_gradient), length_squared(v_gradient));
  return sqrt(max(length(cross(u_gradient, v_gradient)), steepest / kMaxAnisotropy));
}

void Texturing::clear() {
  reads_.clear();
  purposes_.clear();
}

Mask Texturing::apply(Mask lanes, const Surfaces& surfaces, Floats width, Mask is_sharp,
                      TexturedSurfaces& result) {
  const ScopedActivity doing(Activity::kTextures);
  FERRY_ASSERT(reads_.empty());
  const Floats footprint = width * uv_density(surfaces.u_gradient, surfaces.v_gradient);
  for (const int lane : lanes) {
    result.parameters[lane] = surfaces.materials[lane]->parameters;
    for (const TextureBinding& binding : surfaces.bindings[lane]) {
      purposes_.push_back({&binding, lane, in_lane(surfaces.uv, lane),
                           footprint[lane] * footprint_share(binding.target, is_sharp[lane])});
    }
  }
  result.normal = surfaces.smooth_normal;
  result.bulge = surfaces.bulge;
  result.panes = result.bumped = false;
  if (purposes_.empty()) return false;

  read_the_rest();
  uint32_t lacking = 0;
  PerLane<Vec3f> normals;
  for (int lane = 0; lane < kLaneCount; ++lane)
    normals[lane] = in_lane(surfaces.smooth_normal, lane);
  for (size_t i = 0; i < reads_.size(); ++i) {
    const int lane = purposes_[i].lane;
    if (reads_[i].texels) {
      apply_patch(*purposes_[i].binding, decode(reads_[i]), surfaces, lane, result.parameters[lane],
                  normals[lane]);
    } else {
      lacking |= 1U << lane;
    }
  }
  result.normal = gather([&](int lane) { return normals[lane]; });
  result.bumped = length_squared(result.normal - surfaces.smooth_normal) > 0;
  return Mask::of_bits(lacking);
}

std::optional<Rgb> Texturing::look_up(int lane, const LightOrigin& place) {
  const ScopedActivity doing(Activity::kTextures);
  purposes_.push_back({place.texture, lane, place.uv, 0});
  read_the_rest();
  if (!reads_.back().texels) return std::nullopt;
  return decode(reads_.back()).value().color;
}

std::vector<TexelRead> Texturing::reads_of(int lane) const {
  std::vector<TexelRead> reads;
  for (size_t i = 0; i < reads_.size(); ++i) {
    if (purposes_[i].lane == lane) reads.push_back(reads_[i]);
  }
  return reads;
}

void Texturing::read_the_rest() {
  const size_t known = reads_.size();
  reads_.resize(purposes_.size());
  for (size_t i = known; i < reads_.size(); ++i) {
    reads_[i].asset = scene_.find_asset(purposes_[i].binding->texture, AssetKind::kTexture);
  }
  for (size_t first = known; first < reads_.size(); first += kLaneCount) {
    const size_t count = min<size_t>(reads_.size() - first, kLaneCount);
    PerLane<const Purpose*> purposes;
    PerLane<const TextureBinding*> bindings;
    PerLane<const TextureShape*> shapes;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      const size_t i = first + min(lane, count - 1);
      purposes[lane] = &purposes_[i];
      bindings[lane] = purposes_[i].binding;
      shapes[lane] = &scene_.assets()[reads_[i].asset].asset.shape;
    }
    const PerLane<TexelQuad> quads = locate_texels(shapes, bindings, gather(purposes, &Purpose::uv),
                                                   gather(purposes, &Purpose::footprint));
    for (size_t lane = 0; lane < count; ++lane) reads_[first + lane].quad = quads[lane];
  }
  source_.read(std::span(reads_).subspan(known));
}

TexelPatch Texturing::decode(const TexelRead& read) const {
  return TexelPatch::decode(scene_.assets()[read.asset].asset.shape.format, read.quad,
                            *read.texels);
}

}  // namespace ferry
