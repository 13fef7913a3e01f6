#pragma once

#include <functional>
#include <span>

#include "shading/emissive_triangle.h"
#include "shading/lights/area_lights.h"
#include "shading/lights/infinite_light.h"
#include "shading/lights/lamp.h"
#include "shading/lights/light_tree.h"

namespace ferry {

// Every light of a frame: the shot's, and the scene's light table. It is built by each worker, and
// its answers are pure functions of what it was built from. It is safe to share between threads.
class Lights {
 public:
  // Gives the image that an EnvironmentLight names.
  using ImageLoader = std::function<TexelImage(const std::string& image)>;

  // `table` is sorted by id, and must outlive this.
  Lights(std::span<const Light> shot_lights, std::span<const EmissiveTriangle> table,
         Vec3d scene_origin, const ImageLoader& load_image);

  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u_point, float u_choice) const;

  // The shot's area lights, as geometry. Rays have unit directions.
  std::optional<AreaLightHit> intersect(const Ray& ray) const { return areas_.intersect(ray); }
  bool occludes(const Ray& ray, float distance) const { return areas_.occludes(ray, distance); }
  AreaLightSurface surface(const Receiver& from, Vec3f direction, const AreaLightHit& hit) const;

  // For a ray that hit a baked triangle that emits. Zero if the table does not have it.
  float triangle_pdf(const Receiver& from, Vec3f direction, float distance, TriangleId id) const;

  // For a ray that left the scene: the environments, and the distant lights that have a size.
  size_t infinite_count() const { return visible_infinite_count_; }
  Emission infinite_emission(size_t index, const Receiver& from, Vec3f direction) const;

  // The table is not counted: it is the caller's.
  size_t resident_bytes() const;

 private:
  class Odds;

  // The tree's emitters are numbered: those of `areas_`, then the lamps, then the table's rows.
  uint32_t first_lamp() const { return areas_.size(); }
  uint32_t first_row() const { return first_lamp() + static_cast<uint32_t>(lamps_.size()); }

  std::optional<LightSample> sample_emitter(uint32_t emitter, const Receiver& receiver,
                                            Vec2f u) const;
  float pdf_with_choice(float pdf, uint32_t emitter, const Receiver& receiver) const;

  AreaLights areas_;
  std::vector<Lamp> lamps_;
  std::span<const EmissiveTriangle> table_;
  LightTree tree_;
  std::vector<InfiniteLight> infinite_;  // Those that a ray can see come first.
  size_t visible_infinite_count_ = 0;
};

}  // namespace ferry
