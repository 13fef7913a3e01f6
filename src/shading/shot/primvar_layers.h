#pragma once

#include "shading/network/primvar_layout.h"
#include "shading/shot/aovs.h"

namespace ferry {

// A layer that shows a primvar of what a camera ray hit. Its item is "SOURCE" or "NAME=SOURCE", and
// the source may start with kClosestPrefix.
struct PrimvarLayer {
  std::string_view letters() const { return source == "uv" ? "UV" : "XYZ"; }

  std::string name;
  std::string source;  // "uv", "rest" or "primvar:NAME".
  bool is_closest = false;
};

// Throws BadInput if the item is meant to be one, and has a bad name.
bool is_primvar_layer(std::string_view item);
// One for each of `aovs.primvars`.
std::vector<PrimvarLayer> primvar_layers_of(const Aovs& aovs);

// The Cryptomattes that a scene has only if it was baked for them.
inline constexpr std::string_view kBakedMattes[] = {"cryptomatte_asset", "cryptomatte_instance"};
// What a scene must have been baked with: those, and the sources of primvars.
std::vector<std::string> layers_to_bake(const Aovs& aovs);

}  // namespace ferry
