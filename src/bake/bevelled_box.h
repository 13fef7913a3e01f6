#pragma once

#include <array>

#include "geometry/instance.h"

namespace ferry {

// A box with its edges and corners planed off, or 26-DOP. Unlike a box, it still fits its points
// closely once it is turned. The order of the additions makes no difference.
class BevelledBox {
 public:
  BevelledBox() { reach_.fill(-kInfinity); }

  void add(Vec3f point);
  void add(const BevelledBox& other);

  // The bounds of an instance of these points, less what the bevels show to be empty. They still
  // hold every point, and they stay as they are along any axis that is not turned.
  Box trim_bounds(const Instance& instance) const;

 private:
  // How much further the plain box reaches in that direction.
  double bevel_toward(Vec3d direction) const;

  // The greatest dot product with each vector whose components are -1, 0 or 1, but for zero.
  std::array<float, 26> reach_;
};

}  // namespace ferry
