#pragma once

#include "harbor/harbor.h"

namespace ferry::harbor {

// How the bytes and triangles that were asked for are dealt out. Every part gets the same.
struct Budget {
  // Throws BadInput if the options make no harbor.
  static Budget of(const HarborOptions& options);

  int side;  // Of the city, in cells. A cell is a part, and so is a section of the market hall.
  uint64_t part_triangles;
  uint64_t part_bytes;
  uint64_t shared_bytes;  // About what the first part stores for all.
  uint64_t region_size;
  uint32_t texture_variants;
  uint32_t sky_width;
  int prop_detail;
};

}  // namespace ferry::harbor
