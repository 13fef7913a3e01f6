#pragma once

#include "shading/shot/field_rules.h"
#include "shading/shot/material_override.h"

namespace ferry::shot_fields {

void describe(Is<MaterialOverride> auto& material, auto& field) {
  field("name", material.name, required());
  field("base_color", material.base_color, kShare);
  field("metalness", material.metalness, kShare);
  field("roughness", material.roughness, kShare);
  field("specular_weight", material.specular_weight, kShare);
  field("ior", material.ior, {1, 4});
  field("transmission_weight", material.transmission_weight, kShare);
  field("coat_weight", material.coat_weight, kShare);
  field("coat_roughness", material.coat_roughness, kShare);
  field("coat_color", material.coat_color, kShare);
  field("sheen_color", material.sheen_color, kShare);
  field("sheen_roughness", material.sheen_roughness, kShare);
  field("anisotropy", material.anisotropy, {-1, 1});
  field("anisotropy_rotation", material.anisotropy_rotation, {-360, 360});
  field("thin_walled", material.thin_walled, {});
  field("transmission_color", material.transmission_color, kShare);
  field("transmission_depth", material.transmission_depth, kLength);
}

}  // namespace ferry::shot_fields
