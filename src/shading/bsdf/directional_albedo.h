#pragma once

#include "base/math/lanes.h"

// How much a GGX surface reflects in all, by the cosine of the direction that lights it. The tables
// are integrated at first use, to the same bits everywhere. Roughness is perceptual, in [0, 1].
namespace ferry {

// Of facets that are perfect mirrors. What it lacks of one is the light that met a second facet.
Floats mirror_albedo(Floats cosine, Floats roughness);

// Of a solid's boundary, with what it lets through. Eta is the far side's index over the near
// one's.
Floats glass_albedo(Floats cosine, Floats roughness, Floats eta);

// Of a dielectric, from its thinner side.
class DielectricAlbedo {
 public:
  static constexpr float kMostEta = 4;

  // Where a roughness and an eta lie among a table's curves.
  struct Cell {
    Cell(Floats roughness, Floats eta);

    Words corner;  // The first of the four curves that surround it.
    Floats along_roughness;
    Floats along_eta;
  };

  // For eta in [1, kMostEta].
  DielectricAlbedo(Floats roughness, Floats eta);

  Floats operator()(Floats cosine) const;
  // Under light that comes evenly from the whole hemisphere.
  Floats average() const;

 private:
  Cell cell_;
  Floats eta_;
  Mask smooth_;
};

}  // namespace ferry
