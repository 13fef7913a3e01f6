#pragma once

#include <memory>

#include "base/units.h"
#include "scene/blobs.h"
#include "scene/scene_index.h"

namespace ferry {

struct HarborOptions {
  uint64_t size = 100 * kMegabyte;  // Of all the blobs together.
  uint64_t triangles = 0;           // Unique ones. Zero: as many as suit the size.
  uint64_t seed = 0;
  uint64_t region_size = 0;  // Zero: default_region_size of the scene's geometry.

  bool operator==(const HarborOptions&) const = default;
};

// A harbor city, generated straight to baked form. Every part is a pure function of the options and
// its index, so it can be made alone, on any machine, and always has the same blobs. Consecutive
// parts are neighbours in space, and parts are of similar bytes. It is safe to share between
// threads.
class Harbor {
 public:
  // The most that make_part keeps resident, whatever the size of the scene.
  static constexpr uint64_t kPartMemory = 48 * kMegabyte;

  // Cheap. Throws BadInput, saying what would do, if no harbor has such a size or triangle count.
  explicit Harbor(const HarborOptions& options);

  uint32_t part_count() const;
  // About how many unique ones the whole has.
  uint64_t triangles() const;
  // On the calling thread. What many parts use is stored by the first, and only named by the rest.
  ScenePart make_part(uint32_t index, BlobSink& blobs) const;
  // Adds the shots to `whole`, which is all the parts joined in order.
  SceneDescription describe(ScenePart whole) const;

 private:
  struct State;

  std::shared_ptr<const State> state_;
};

}  // namespace ferry
