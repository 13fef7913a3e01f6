#pragma once

#include "scene/baked_layers.h"
#include "shading/shot/aovs.h"

namespace ferry {

// What a shot's layers need to know of a first hit (HitDetails), and where its scene has that.
struct AskedDetails {
  // Throws BadInput if the scene was baked without what a layer needs.
  AskedDetails(const Aovs& aovs, const StoredLayers& baked);

  // For each of the shot's layers of primvars, its number among those that programs store.
  std::vector<uint32_t> primvars;
  bool any = false;
};

}  // namespace ferry
