#pragma once

#include <memory>

#include "base/units.h"
#include "scene/blobs.h"
#include "scene/scene_index.h"

namespace ferry {

inline constexpr uint32_t kLastHarborFrame = 99'999;

struct HarborOptions {
  uint64_t size = 100 * kMegabyte;  // Of all the blobs together.
  uint64_t triangles = 0;           // Unique ones. Zero: as many as suit the size.
  uint64_t seed = 0;
  uint64_t region_size = 0;  // Zero: default_region_size of the scene's geometry.
  // This adds characters, plants, smoke and a cloud, beyond `size`. It is off because the plain
  // harbor is what most benchmarks compare. Turn it on to time or test an animation's frame. See
  // journal/production-harbor.md.
  bool production = false;
  uint32_t frame = 0;  // Of the production, up to kLastHarborFrame.

  bool operator==(const HarborOptions&) const = default;
};

// A part's series and number name it at every frame, and with or without the production.
struct HarborPart {
  uint32_t series;
  uint32_t number;
  uint64_t bytes;      // These two are estimates. Other primitives count as the triangles that
  uint64_t triangles;  // would take as much room.
  bool moves = false;  // If not, its blobs are the same at every frame.
};

// A harbor city, generated straight to baked form. Every part is a pure function of the options and
// its index, so it can be made alone, on any machine, and always has the same blobs. Consecutive
// parts of a series are neighbours in space. It is safe to share between threads.
class Harbor {
 public:
  // The most that make_part keeps resident, whatever the size of the scene.
  static constexpr uint64_t kPartMemory = 48 * kMegabyte;

  // Cheap. Throws BadInput, saying what would do, if no harbor has such a size or triangle count.
  explicit Harbor(const HarborOptions& options);

  std::span<const HarborPart> parts() const;
  uint32_t part_count() const { return static_cast<uint32_t>(parts().size()); }
  // On the calling thread. What many parts use is stored by one, and only named by the rest.
  ScenePart make_part(uint32_t index, BlobSink& blobs) const;
  // Adds the shots to `whole`, which is all the parts joined in order.
  SceneDescription describe(ScenePart whole) const;

 private:
  struct State;

  std::shared_ptr<const State> state_;
};

}  // namespace ferry
