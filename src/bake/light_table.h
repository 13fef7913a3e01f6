#pragma once

#include <oneapi/tbb/mutex.h>

#include <mutex>

#include "bake/emitters.h"
#include "bake/image_baker.h"
#include "bake/items.h"
#include "bake/part_baker.h"

namespace ferry {

// The brightest of any number of lights, in bounded memory. It is safe to add from many threads,
// and the order makes no difference.
class LightTable {
 public:
  explicit LightTable(size_t limit, AnchorGrid grid = {}) : limit_(limit), grid_(grid) {}

  static uint64_t memory(uint64_t lights, AnchorGrid grid, bool has_motion) {
    return capacity(lights) *
           (sizeof(EmissiveTriangle) + (grid.is_wide() ? sizeof(LightAnchor) : 0) +
            (has_motion ? sizeof(RowMotion) : 0));
  }

  // A prototype's lights, where an instance shows them.
  void add(const BakedPrototype& prototype, const Instance& instance,
           const PoseChange& change = {});
  // Those among the triangles that belong in a table. The images must have been baked.
  template <typename T>
  void add(std::span<const T> triangles, const MaterialTable& materials, const ImageBaker& images) {
    std::unique_lock lock(mutex_, std::defer_lock);
    for (const T& triangle : triangles) {
      std::optional<EmissiveTriangle> light = light_of(triangle, materials[triangle.material]);
      if (!light) continue;
      if (light->texture.texture != 0) light->mean_texture = images.mean_of(light->texture.texture);
      AnchoredLight row = anchored(*light, exactly(light->corners), grid_);
      row.motion = row_motion_of(triangle);
      if (!lock) lock.lock();
      offer(row);
    }
  }

  // Sorted by id.
  std::vector<EmissiveTriangle> take();
  // Those of the lights that were taken, if the grid is wide.
  std::vector<LightAnchor> take_anchors() { return std::move(anchors_); }
  // Of those that move, sorted by id.
  std::vector<RowMotion> take_motions() { return std::move(motions_); }

 private:
  static size_t capacity(size_t limit) { return limit + limit / 8 + 1; }
  void offer(const AnchoredLight& anchored);
  void trim();
  void trim_companions();

  size_t limit_;
  AnchorGrid grid_;
  tbb::mutex mutex_;
  std::vector<EmissiveTriangle> lights_;
  std::vector<LightAnchor> anchors_;
  std::vector<RowMotion> motions_;
  std::optional<LightPrecedence> first_dropped_;
};

}  // namespace ferry
