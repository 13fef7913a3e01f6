#pragma once

#include <oneapi/tbb/mutex.h>
#include <tbb/enumerable_thread_specific.h>

#include "bake/light_table.h"
#include "bake/prototype_set.h"

namespace ferry {

// A streamed scene's meshes and instances. They wait on disk in double precision until their
// bounds, and with them the scene's origin, are known.
class World {
 public:
  explicit World(Scratch& scratch);

  // These two are safe from many threads.
  void add_mesh(const PlacedMesh& mesh);
  // Throws BadInput that starts with `place`.
  void add_instance(uint64_t id, AssetKey prototype, const Transform& to_world,
                    const std::string& place);

  // Ends the additions. The counts are of meshes alone, and include any collapsed triangles.
  SceneCounts seal();
  // Counts each prototype's instances, and returns the scene's origin.
  Vec3d survey(PrototypeSet& prototypes, MemoryBudget& budget);

  // These two round to scene space, and move what they round into `root`.
  SceneCounts settle_triangles(Vec3d origin, const MaterialTable& materials,
                               const ImageBaker& images, MemoryBudget& budget, SpilledCell& root,
                               LightTable& lights);
  // Returns, sorted by id, the instances of cut prototypes, which do not go to regions.
  std::vector<Instance> settle_instances(Vec3d origin, const PrototypeSet& prototypes,
                                         MemoryBudget& budget, SpilledCell& root,
                                         LightTable& lights);

 private:
  struct UnplacedInstance {
    uint64_t id;
    AssetKey prototype;
    Transform to_world;
    std::array<char, 64> place;  // The end of it, padded with zeros.
  };

  struct Bounds {
    Vec3d lower{kInfinity, kInfinity, kInfinity};
    Vec3d upper{-kInfinity, -kInfinity, -kInfinity};

    void add(Vec3d point) { add({point, point}); }
    void add(const Bounds& other) {
      lower = min(lower, other.lower);
      upper = max(upper, other.upper);
    }
  };

  // What one thread has added.
  struct Intake {
    PileWriter<UnroundedTriangle> triangles;
    PileWriter<UnplacedInstance> instances;
    Bounds bounds;
    uint64_t emissive_triangles = 0;
  };

  static Bounds bounds_of(const UnplacedInstance& instance, const Box& object_bounds);

  Pile<UnroundedTriangle> triangles_;
  Pile<UnplacedInstance> instances_;
  tbb::enumerable_thread_specific<Intake> intakes_;
  tbb::mutex mutex_;
  Bounds bounds_;
  uint64_t emissive_triangles_ = 0;
};

}  // namespace ferry
