#pragma once

#include "client/finishing/ocio_transform.h"

namespace ferry {

// An OpenColorIO view, sampled once into a three-dimensional lookup table. Starting the library
// takes longer than a live picture may, and the table is within a few 8-bit levels of it.
class DisplayTable {
 public:
  // The table covers the colours of that space. Throws as the transform does.
  DisplayTable(const OcioTransform& transform, ColorSpace space);

  // What is sent to the display for light in Rec. 709, which may have a negative channel.
  Rgb signal_of(Rgb light) const;

 private:
  ColorSpace space_;
  std::vector<Rgb> nodes_;  // Red changes fastest.
};

}  // namespace ferry
