#pragma once

#include "support/baked_scene.h"

namespace ferry::testing {

// The definition of the closest hit, stated again one number at a time and applied to every
// triangle of the source. It has no trees, regions or vectors, and takes from Ferry only the record
// of each instance and the hash.
class BruteForce {
 public:
  struct Closest {
    float distance = kInfinity;
    TriangleId id = 0;
    int ties = 0;  // Other triangles at exactly that distance.
  };

  explicit BruteForce(const SourceScene& scene);

  Closest closest(const Ray& ray) const;

 private:
  const SourceScene& scene_;
  std::vector<Instance> instances_;
};

}  // namespace ferry::testing
