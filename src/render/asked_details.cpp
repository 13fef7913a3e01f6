#include "render/asked_details.h"

#include <algorithm>

#include "shading/shot/primvar_layers.h"

namespace ferry {

AskedDetails::AskedDetails(const Aovs& aovs, const StoredLayers& baked)
    : any(aovs.cryptomatte_material) {
  const std::vector<std::string_view> sources = baked.sources();
  for (const std::string& source : layers_to_bake(aovs)) {
    const size_t place = std::ranges::find(sources, source) - sources.begin();
    const bool is_a_primvar = std::ranges::count(kBakedMattes, source) == 0;
    if (place == sources.size() || (is_a_primvar && place >= kMostPrimvarLayers)) {
      throw BadInput(
          "the scene was baked without what the layer {0} needs; read a USD stage with "
          "--bake-layers {0}",
          source);
    }
    if (is_a_primvar) primvars.push_back(static_cast<uint32_t>(place));
    any = true;
  }
}

}  // namespace ferry
