#pragma once

#include <oneapi/tbb/mutex.h>

#include <mutex>

#include "bake/emitters.h"
#include "bake/image_baker.h"
#include "bake/items.h"

namespace ferry {

// The brightest of any number of lights, in bounded memory. It is safe to add from many threads,
// and the order makes no difference.
class LightTable {
 public:
  explicit LightTable(size_t limit, AnchorGrid grid = {}) : limit_(limit), grid_(grid) {}

  static uint64_t memory(uint64_t lights, AnchorGrid grid = {}) {
    return capacity(lights) *
           (sizeof(EmissiveTriangle) + (grid.is_wide() ? sizeof(LightAnchor) : 0));
  }

  // A prototype's lights, where an instance shows them.
  void add(std::span<const EmissiveTriangle> lights, const Instance& instance);
  // Those among the triangles that belong in a table. The images must have been baked.
  void add(std::span<const LooseTriangle> triangles, const MaterialTable& materials,
           const ImageBaker& images);

  // Sorted by id.
  std::vector<EmissiveTriangle> take();
  // Those of the lights that were taken, if the grid is wide.
  std::vector<LightAnchor> take_anchors() { return std::move(anchors_); }

 private:
  static size_t capacity(size_t limit) { return limit + limit / 8 + 1; }
  void offer(const AnchoredLight& anchored);
  void trim();
  void trim_anchors();

  size_t limit_;
  AnchorGrid grid_;
  tbb::mutex mutex_;
  std::vector<EmissiveTriangle> lights_;
  std::vector<LightAnchor> anchors_;
  std::optional<LightPrecedence> first_dropped_;
};

}  // namespace ferry
