#pragma once

namespace ferry {

// It rises smoothly from 0 at a distance of zero to 1 at the width, which may be zero too.
inline double soft_edge(double distance, double width) {
  if (distance <= 0) return 0;
  if (!(distance < width)) return 1;
  const double share = distance / width;
  return share * share * (3 - 2 * share);
}

}  // namespace ferry
