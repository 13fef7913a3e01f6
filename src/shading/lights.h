#pragma once

#include <functional>
#include <span>

#include "base/texel_image.h"
#include "shading/emissive_triangle.h"
#include "shading/shot.h"

namespace ferry {

// The point that is being lit. It holds only what a path's record does, so that whoever finishes
// the next ray can work out the same pdf.
struct Receiver {
  Vec3f position;
  // The side that takes light, or zero for both. It is rounded to within kNormalError radians, so
  // a light that far under its horizon must still have a chance.
  Vec3f normal;

  static constexpr float kNormalError = 0.02f;
};

struct LightSample {
  Vec3f direction;  // Of unit length.
  float distance;   // Where a shadow ray ends, clear of the light's own surface; may be infinite.
  Rgb radiance;     // Incident; for a delta light, the irradiance on a surface that faces it.
  float pdf;  // Over solid angle, the choice of light included; for a delta light, that alone.
  bool is_delta;
  const TextureBinding* texture = nullptr;  // If set, its value at `uv` multiplies `radiance`.
  Vec2f uv;
};

struct Emission {
  Rgb radiance;
  float pdf = 0;  // With which `Lights::sample` would have chosen this direction and light.
};

struct AreaLightHit {
  float distance;
  uint32_t emitter;
};

struct AreaLightSurface {
  SurfacePoint point;
  Rgb reflectance;
  Emission emission;
};

// Every light of a frame: the shot's, and the scene's light table. It is built by each worker, and
// its answers are pure functions of what it was built from. It is safe to share between threads.
class Lights {
 public:
  // Gives the image that an EnvironmentLight names.
  using ImageLoader = std::function<TexelImage(const std::string& image)>;

  // `table` is sorted by id, and must outlive this. `scene_bounds` is in scene space, and may be
  // empty.
  Lights(std::span<const Light> shot_lights, std::span<const EmissiveTriangle> table,
         Vec3d scene_origin, const Box& scene_bounds, const ImageLoader& load_image);

  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u_point, float u_choice) const;

  // The shot's area lights, as geometry. Rays have unit directions.
  std::optional<AreaLightHit> intersect(const Ray& ray) const;
  bool occludes(const Ray& ray, float distance) const;
  AreaLightSurface surface(const Receiver& from, Vec3f direction, const AreaLightHit& hit) const;

  // For a ray that hit a baked triangle that emits. Zero if the table does not have it.
  float triangle_pdf(const Receiver& from, Vec3f direction, float distance, TriangleId id) const;

  // For a ray that left the scene: the environments, and the distant lights that have a size.
  size_t infinite_count() const;
  Emission infinite_emission(size_t index, const Receiver& from, Vec3f direction) const;

  size_t resident_bytes() const;
};

}  // namespace ferry
