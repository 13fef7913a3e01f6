#pragma once

#include <oneapi/tbb/mutex.h>

#include <map>

#include "bake/image_baker.h"
#include "bake/placed_mesh.h"
#include "bake/spilled_partition.h"

namespace ferry {

// Whether a prototype is cut into regions. A whole one is resident wherever an instance of it is; a
// cut one puts every instance in the map, on every node. See journal/partition.md.
bool is_worth_cutting(uint64_t bytes, uint64_t instances, uint64_t region_size);

// A streamed scene's prototypes.
class PrototypeSet {
 public:
  struct Prototype {
    // Its asset is set only if it is not cut, and its lights are a share of the table.
    BakedPrototype baked;
    std::atomic<uint64_t> instances = 0;
    bool is_cut = false;
    std::string place;  // Of one of its meshes.
    uint64_t meshes = 0;
    std::unique_ptr<SpilledCell> spilled;
  };

  explicit PrototypeSet(Scratch& scratch) : scratch_(scratch) {}

  // Safe from many threads.
  void add_mesh(AssetKey key, const PlacedMesh& mesh, const std::string& place);
  // After the last mesh; safe from many threads. Null if the prototype has no triangles.
  const Prototype* count_instance(AssetKey key);
  // After the last instance. It forgets the prototypes that draw nothing.
  SceneCounts seal();

  size_t size() const { return prototypes_.size(); }
  // Null if it draws nothing.
  const Prototype* find(AssetKey key) const;

  // Returns the memory that they take until `drop_lights`.
  uint64_t choose_lights(const MaterialTable& materials, const ImageBaker& images,
                         MemoryBudget& budget);
  void drop_lights();

  // Stores the whole ones, adding them to `assets` and the context, and returns those to be cut.
  SpilledCells bake(BakeContext& context, MemoryBudget& budget, std::vector<Asset>& assets);

 private:
  uint64_t light_share() const;

  Scratch& scratch_;
  tbb::mutex mutex_;
  std::map<AssetKey, Prototype> prototypes_;
  size_t buffered_ = 0;
};

}  // namespace ferry
