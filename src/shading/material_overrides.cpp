#include "shading/material_overrides.h"

namespace ferry {
namespace {

// Onto another override, or onto a surface's parameters.
void lay_over(const MaterialOverride& above, auto& below) {
  const auto take = [](const auto& given, auto& value) {
    if (given) value = *given;
  };
  take(above.base_color, below.base_color);
  take(above.metalness, below.metalness);
  take(above.roughness, below.roughness);
  take(above.specular_weight, below.specular_weight);
  take(above.ior, below.ior);
  take(above.transmission_weight, below.transmission_weight);
  take(above.coat_weight, below.coat_weight);
  take(above.coat_roughness, below.coat_roughness);
}

}  // namespace

MaterialOverrides::MaterialOverrides(std::span<const MaterialOverride> overrides)
    : is_empty_(overrides.empty()) {
  for (const MaterialOverride& one : overrides) {
    if (one.name == MaterialOverride::kEvery) {
      lay_over(one, of_the_rest_);
      for (auto& entry : by_name_) lay_over(one, entry.second);
    } else {
      lay_over(one, by_name_.try_emplace(name_id(one.name), of_the_rest_).first->second);
    }
  }
}

void MaterialOverrides::apply(NameId name, SurfaceParameters& parameters) const {
  const auto found = by_name_.find(name);
  lay_over(found == by_name_.end() ? of_the_rest_ : found->second, parameters);
}

}  // namespace ferry
