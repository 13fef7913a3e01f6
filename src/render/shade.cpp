#include "render/shade.h"

#include "base/activity.h"
#include "base/basis.h"
#include "base/sampler.h"
#include "shading/bsdf.h"

namespace ferry {
namespace {

// How much a bounce widens the ray cone, in radians for each unit of roughness.
constexpr float kSpreadPerRoughness = 0.25f;
// Russian roulette starts with the ray that has scattered this often.
constexpr uint32_t kFirstRouletteBounce = 3;

// Groups of random numbers. The camera has the first.
uint32_t light_numbers(const PathRay& path) { return 1 + 2 * path.bounce; }
uint32_t bsdf_numbers(const PathRay& path) { return 2 + 2 * path.bounce; }

// The power heuristic, for the strategy that has the density `own`.
float mis_weight(float own, float other) { return 1 / (1 + square(other / own)); }

Rgb weighted_emission(const Frame& frame, const PathRay& path, const Emission& emission) {
  const float pdf = path.pdf.value();
  const float weight = pdf > 0 ? mis_weight(pdf, emission.pdf) : 1;
  return path.throughput.value() * emission.radiance *
         (weight * static_cast<float>(frame.shot.camera.exposure));
}

// Leans a shading normal back until the mirror direction clears the true surface.
Vec3f keep_reflection_above(Vec3f shading, Vec3f geometric, Vec3f wo) {
  const Vec3f mirror = shading * (2 * dot(shading, wo)) - wo;
  const float least = min(0.01f, 0.9f * dot(geometric, wo));
  const float height = dot(mirror, geometric);
  if (height >= least && dot(shading, wo) > 0) return shading;
  const Vec3f along = normalize_or(mirror - geometric * height, Vec3f{});
  return normalize_or(wo + along + geometric * least, geometric);
}

// One scattering event of a path.
class Vertex {
 public:
  Vertex(const Frame& frame, const PathRay& path, float distance, const SurfacePoint& point,
         const TexturedSurface& surface)
      : frame_(frame),
        path_(path),
        point_(point),
        side_(dot(path.ray.direction, point.normal) <= 0 ? 1.0f : -1.0f),
        basis_(Basis::around(keep_reflection_above(surface.normal * side_, point.normal * side_,
                                                   -path.ray.direction))),
        bsdf_(surface.parameters, local_wo(), side_ > 0),
        sampler_(frame.shot.seed, path.pixel.x, path.pixel.y, path.sample),
        next_(path) {
    next_.cone_width = ShortFloat(path.cone_width.value() + path.cone_spread.value() * distance);
    next_.receiver_normal = bsdf_.spreads_through() ? 0 : Octahedral<8>::encode(basis_.normal);
    next_.ray = point.spawn(point.normal * side_);
  }

  // Next-event estimation. False if a texture page is missing.
  bool sample_light(TexelSource& texels, std::optional<ShadowRay>& shadow) const {
    if (!bsdf_.spreads()) return true;
    const std::array<float, 4> u = sampler_.draw(light_numbers(path_));
    const std::optional<LightSample> light =
        frame_.lights.sample(next_.receiver(), {u[0], u[1]}, u[2]);
    if (!light) return true;
    const Vec3f wi = basis_.to_local(light->direction);
    if (!normals_agree(light->direction, wi)) return true;

    const BsdfValue bsdf = bsdf_.evaluate(wi);
    // Rounded as the ray's record would round it, so that the two weights add up to one.
    const float weight = light->is_delta ? 1 : mis_weight(light->pdf, ShortFloat(bsdf.pdf).value());
    Rgb arriving = path_.throughput.value() * bsdf.value * light->radiance *
                   (weight / light->pdf * static_cast<float>(frame_.shot.camera.exposure));
    if (!is_black(arriving) && light->texture != nullptr) {
      const auto patch = look_up(*frame_.scene, *light->texture, light->uv, 0, texels);
      if (!patch) return false;
      arriving *= patch->value().color;
    }
    if (is_black(arriving)) return true;

    const auto [ray, distance] = aim_at(*light, wi.z < 0);
    if (!frame_.lights.occludes(ray, distance)) shadow = {ray, path_.pixel, distance, arriving};
    return true;
  }

  void sample_bsdf(std::optional<PathRay>& result) const {
    const std::array<float, 4> u = sampler_.draw(bsdf_numbers(path_));
    const std::optional<BsdfSample> sample = bsdf_.sample({u[0], u[1]}, u[2]);
    if (!sample) return;
    const Vec3f direction = normalize(basis_.to_world(sample->wi));
    Rgb throughput = path_.throughput.value() * sample->weight;
    if (!normals_agree(direction, sample->wi) || is_black(throughput) || !is_finite(throughput)) {
      return;
    }

    if (path_.bounce + 1U >= kFirstRouletteBounce) {
      const float survival = min(1.0f, std::sqrt(max_component(throughput)) * ior_along(direction));
      if (u[3] >= survival) return;
      throughput = throughput / survival;
    }
    PathRay& next = result.emplace(next_);
    ++next.bounce;
    next.ray = point_.spawn(direction);
    next.throughput = Throughput(throughput);
    next.pdf = ShortFloat(sample->pdf);
    next.cone_spread =
        ShortFloat(path_.cone_spread.value() + sample->roughness * kSpreadPerRoughness);
  }

 private:
  Vec3f local_wo() const {
    const Vec3f wo = basis_.to_local(-path_.ray.direction);
    return {wo.x, wo.y, max(0x1p-20f, wo.z)};
  }

  // Throughput drops by the square of this inside a solid, but comes back on the way out.
  float ior_along(Vec3f direction) const {
    if (dot(direction, point_.normal) >= 0) return 1;
    return side_ > 0 ? bsdf_.eta() : 1 / bsdf_.eta();
  }

  // Light must not leak through a surface that the shading normal takes for a reflection.
  bool normals_agree(Vec3f world, Vec3f local) const {
    return dot(world, point_.normal) * side_ * local.z > 0;
  }

  // Lights are sampled from the near side of the surface; a ray through it starts on the far side.
  std::pair<Ray, float> aim_at(const LightSample& light, bool through) const {
    const Ray ray = point_.spawn(light.direction);
    if (!through || light.distance == kInfinity) return {ray, light.distance};
    const Vec3d to_light = to_double(next_.ray.origin) - to_double(ray.origin) +
                           to_double(light.direction) * static_cast<double>(light.distance);
    return {{ray.origin, to_float(normalize_or(to_light, to_double(light.direction)))},
            static_cast<float>(length(to_light) * (1 - 0x1p-20))};
  }

  const Frame& frame_;
  const PathRay& path_;
  const SurfacePoint& point_;
  const float side_;  // One if the path came from outside, else minus one.
  const Basis basis_;
  const Bsdf bsdf_;
  const Sampler sampler_;
  PathRay next_;  // What the shadow ray and the next ray have in common.
};

std::optional<Scatter> scatter(const Frame& frame, const PathRay& path, float distance,
                               const SurfacePoint& point, const TexturedSurface& surface,
                               const Emission& emission, TexelSource& texels) {
  std::optional<Scatter> result(std::in_place);  // Built where it is returned.
  if (!is_black(emission.radiance)) result->light = weighted_emission(frame, path, emission);
  if (path.bounce == 0) {
    const bool faces_camera = dot(point.normal, path.ray.direction) <= 0;
    result->first_hit = {albedo(surface.parameters),
                         faces_camera ? surface.normal : -surface.normal, distance};
  }
  if (path.bounce >= frame.shot.bounces) return result;

  const Vertex vertex(frame, path, distance, point, surface);
  if (vertex.sample_light(texels, result->shadow)) {
    vertex.sample_bsdf(result->next);
  } else {
    result.reset();
  }
  return result;
}

}  // namespace

PathRay start_path(const Frame& frame, Pixel pixel, uint32_t sample) {
  const Doing doing(Activity::kShading);
  const std::array<float, 4> u = Sampler(frame.shot.seed, pixel.x, pixel.y, sample).draw(0);
  return {.ray = frame.camera.ray(pixel.x, pixel.y, {u[0], u[1]}, {u[2], u[3]}),
          .pixel = pixel,
          .sample = static_cast<uint16_t>(sample),
          .throughput = Throughput(Rgb::gray(1)),
          .cone_width = ShortFloat(frame.camera.pixel_width()),
          .cone_spread = ShortFloat(frame.camera.pixel_spread())};
}

std::optional<Scatter> shade_without_geometry(const Frame& frame, const PathRay& path,
                                              const Hit& hit, TexelSource& texels) {
  const Doing doing(Activity::kShading);
  FERRY_ASSERT(!hit.is_triangle());
  const Vec3f direction = path.ray.direction;
  const Receiver from = path.receiver();
  if (hit.site == Hit::kShotLight) {
    const AreaLightSurface light =
        frame.lights.surface(from, direction, {hit.distance, static_cast<uint32_t>(hit.id)});
    return scatter(frame, path, hit.distance, light.point,
                   {{.base_color = light.reflectance}, light.point.normal}, light.emission, texels);
  }
  Scatter result;
  for (size_t i = 0; i < frame.lights.infinite_count(); ++i) {
    result.light +=
        weighted_emission(frame, path, frame.lights.infinite_emission(i, from, direction));
  }
  return result;
}

std::optional<Scatter> shade_triangle(const Frame& frame, const PathRay& path, const Hit& hit,
                                      const SiteGeometry& geometry, TexelSource& texels) {
  const Doing doing(Activity::kShading);
  const Vec3f direction = path.ray.direction;
  const Surface surface = surface_at(geometry, path.ray, hit);
  const float facing = -dot(direction, surface.point.normal);
  // The side of a square as large as the cone's ellipse on the surface.
  const float width = (path.cone_width.value() + path.cone_spread.value() * hit.distance) /
                      std::sqrt(max(std::abs(facing), 0x1p-8f));
  const bool competes = path.pdf.value() > 0;  // With light sampling.
  const std::optional<TexturedSurface> textured =
      apply_textures(*frame.scene, surface, width, !competes, texels);
  if (!textured) return std::nullopt;

  Emission emission;
  const SurfaceParameters& parameters = textured->parameters;
  if (!is_black(parameters.emission) && (facing > 0 || parameters.emits_both_sides != 0)) {
    emission.radiance = parameters.emission;
    if (competes)
      emission.pdf = frame.lights.triangle_pdf(path.receiver(), direction, hit.distance, hit.id);
  }
  return scatter(frame, path, hit.distance, surface.point, *textured, emission, texels);
}

}  // namespace ferry
