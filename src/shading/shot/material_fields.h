#pragma once

#include "shading/material/parameter_table.h"
#include "shading/shot/field_rules.h"
#include "shading/shot/material_override.h"

namespace ferry::shot_fields {

void describe(Is<MaterialOverride> auto& material, auto& field) {
  field("name", material.name, required());
  for_each_parameter([&]<typename Row>(const Row& parameter) {
    const ParameterRules& rules = parameter.rules;
    if (rules.is_light) return;
    auto value = material.template find<typename Row::InShot>(parameter.name);
    field(parameter.name, value, {rules.least * rules.shot_scale, rules.most * rules.shot_scale});
    if constexpr (!std::is_const_v<std::remove_reference_t<decltype(material)>>) {
      material.values.erase(parameter.name);
      if (value) material.values.emplace(parameter.name, *value);
    }
  });
  field("transmission_color", material.transmission_color, kShare);
  field("transmission_depth", material.transmission_depth, kLength);
  field("volume_density", material.volume_density, {0, 1e6});
  field("volume_emission", material.volume_emission, {0, 1e6});
  field("volume_color", material.volume_color, kShare);
  field("volume_anisotropy", material.volume_anisotropy, {-0.99, 0.99});
}

}  // namespace ferry::shot_fields
