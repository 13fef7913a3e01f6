#pragma once

#include <set>

#include "import/bounded_tasks.h"
#include "import/pbrt/displaced_mesh.h"
#include "import/pbrt/light_source.h"
#include "import/pbrt/mesh_shape.h"
#include "import/pbrt/quadric.h"
#include "import/pbrt/surface.h"
#include "import/transform_keys.h"

namespace ferry::pbrt {

// What the graphics state says of a shape.
struct ShapeSetting {
  Place place;
  Transform to_world;
  bool reversed = false;
  AssetKey prototype = 0;
  Surface surface;
  const Emitter* emitter = nullptr;
  std::optional<Displacement> displacement;
  TransformKeys motion;       // If it moves, the first is `to_world`.
  bool is_invisible = false;  // It is a light that no ray meets.
};

// Sends shapes and instances to the sink, and keeps back the area lights that can go in the shot.
// One thread calls it, in the order of the file; meshes are read and cut up on the others.
class WorldBuilder {
 public:
  static constexpr uint64_t kMaxLightFaces = 1024;        // For one mesh,
  static constexpr uint64_t kMaxShotTriangles = 1 << 14;  // for all meshes,
  static constexpr uint64_t kMaxShotQuadrics = 1 << 17;   // and for spheres and disks.

  explicit WorldBuilder(const Context& context);

  void add_shape(Statement& shape, ShapeArrays arrays, ShapeSetting setting);
  void add_light(Light light, const TransformKeys& motion, const Place& place);

  AssetKey define_object(const std::string& name, const Place& place);
  void add_instance(const std::string& name, const TransformKeys& to_world, const Place& place);

  // Waits for the meshes, and returns the lights.
  std::vector<Light> finish();

 private:
  void add_curve(Statement& shape, const SourceMesh& arrays, const ShapeSetting& setting);
  void add_quadric(const Quadric& quadric, const ShapeSetting& setting);
  uint32_t choose_segments(const Quadric& quadric, const ShapeSetting& setting);
  bool add_sphere_instance(double radius, ShapeSetting setting);
  bool add_quadric_light(const Quadric& quadric, const ShapeSetting& setting);
  bool add_mesh_light(const MeshRecipe& recipe, const ShapeSetting& setting);
  void add_area_light(decltype(AreaLight::shape) shape, const ShapeSetting& setting);
  void add_mesh(MeshRecipe recipe, const ShapeSetting& setting);
  ShapeSetting set_in_motion(ShapeSetting setting);
  void instantiate(AssetKey prototype, const TransformKeys& to_world, const std::string& place,
                   std::string_view object);
  MeshRecipe recipe_for(const Quadric& quadric, uint32_t segments, const Place& place) const;

  const Context& context_;
  std::vector<Light> lights_;
  uint64_t shot_triangles_ = 0;
  uint64_t shot_quadrics_ = 0;
  uint64_t fine_spheres_ = 0;
  uint64_t huge_spheres_ = 0;
  std::set<AssetKey> objects_;
  std::map<std::string, Place> awaited_objects_;
  std::map<AssetKey, uint32_t> sphere_uses_;
  // Shapes that move together are a prototype. Those in an object go with each of its instances.
  std::multimap<AssetKey, std::pair<AssetKey, TransformKeys>> moving_parts_;
  bool was_object_awaited_ = false;  // The one that is being defined.
  BoundedTasks tasks_;               // Last, so that its tasks end before anything else does.
};

}  // namespace ferry::pbrt
