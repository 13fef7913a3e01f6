#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <vector>

#include "render/path/path.h"

namespace ferry {

// What came of shading the end of one ray.
struct Scatter {
  // Not `= default`, which would have every byte cleared first.
  Scatter() {}  // NOLINT(modernize-use-equals-default)

  // Each is rounded by itself, so that the beauty does not depend on how the lights are grouped.
  void add_light(const Contribution& emitted) {
    if (emitted.color == Rgb{}) return;
    if (light.color == Rgb{}) {
      light = emitted;
    } else {
      more_light.push_back(emitted);
    }
  }

  Contribution light;                    // Emitted along the path, for its pixel.
  std::vector<Contribution> more_light;  // If it sees several, or one that casts no shadows.
  std::optional<FirstHit> first_hit;
  // One from the landing, and one from a point in the medium on the ray's way.
  boost::container::static_vector<ShadowRay, 2> shadows;
  std::optional<PathRay> next;
  bool forks = false;       // Nothing else came of it: the ray is cast again, as two.
  bool is_caught = false;   // It came from the camera to a shadow catcher: see caught.h.
  bool is_cut = false;      // It ended in the light cache. Only the fog may have cast rays.
  bool passes_cut = false;  // It found no cell to end in, and so is traced to its end.
};

}  // namespace ferry
