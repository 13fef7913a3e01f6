#pragma once

#include <functional>

#include "scene/blobs.h"
#include "scene/scene_part.h"

namespace ferry::harbor {

// Parts of one kind, each of which is made alone, within Harbor::kPartMemory.
struct Series {
  // What `make` gives, with the corners of its bounds for a hull.
  ScenePart make_part(uint32_t number, BlobSink& blobs) const {
    ScenePart part = make(number, blobs);
    Box bounds;
    for (const RegionSummary& region : part.regions) {
      if (region.prototype != 0) continue;
      for (const Box& box : region.boxes) bounds.add(box);
    }
    const std::array ends = {bounds.lower, bounds.upper};
    for (int corner = 0; corner < 8 && !bounds.empty(); ++corner)
      part.hull.push_back({ends[corner & 1].x, ends[corner >> 1 & 1].y, ends[corner >> 2].z});
    return part;
  }

  size_t count;
  uint64_t bytes;  // Of them all, about.
  bool moves;      // If not, neither its count nor its parts depend on the frame.
  std::function<ScenePart(uint32_t number, BlobSink&)> make;
};

}  // namespace ferry::harbor
