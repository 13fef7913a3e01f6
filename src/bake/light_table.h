#pragma once

#include <oneapi/tbb/mutex.h>

#include <mutex>

#include "bake/image_baker.h"
#include "bake/items.h"

namespace ferry {

// The brightest of any number of lights, in bounded memory. It is safe to add from many threads,
// and the order makes no difference.
class LightTable {
 public:
  explicit LightTable(size_t limit) : limit_(limit) {}

  static uint64_t memory(uint64_t lights) { return capacity(lights) * sizeof(EmissiveTriangle); }

  // A prototype's lights, where an instance shows them.
  void add(std::span<const EmissiveTriangle> lights, const Instance& instance);
  // Those among the triangles that belong in a table. The images must have been baked.
  void add(std::span<const LooseTriangle> triangles, const MaterialTable& materials,
           const ImageBaker& images);

  // Sorted by id.
  std::vector<EmissiveTriangle> take();

 private:
  static size_t capacity(size_t limit) { return limit + limit / 8 + 1; }
  void offer(const EmissiveTriangle& light);
  void trim();

  size_t limit_;
  tbb::mutex mutex_;
  std::vector<EmissiveTriangle> lights_;
  std::optional<LightPrecedence> first_dropped_;
};

}  // namespace ferry
