#pragma once

#include "base/math/lanes.h"

namespace ferry {

// The chances that light which a metal has reflected gets out through the coat above it. The rest
// goes back to the metal.
struct CoatEscape {
  Floats at_first;
  Floats later;         // At each further try.
  Floats later_cosine;  // At which that light meets the metal's facets, as Schlick's curve sees it.
};

// For light that came in at this cosine, and an eta in [1, DielectricAlbedo::kMostEta]. It comes
// from a table of walks that is integrated at first use, to the same bits everywhere.
CoatEscape coat_escape(Floats cosine, Floats metal_roughness, Floats coat_roughness, Floats eta);

}  // namespace ferry
