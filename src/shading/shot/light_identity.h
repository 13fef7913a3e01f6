#pragma once

#include "shading/shot/light_settings.h"

// See journal/one-way-to-lay-a-shot.md.
namespace ferry {

inline constexpr char kMarkOfAnId = '#';  // Every id that Ferry gives has one.

// The key under which a shot file's `lights` changes this light alone, once it is identified.
inline const std::string& key_of(const Light& light) {
  return light.id.empty() ? light.name : light.id;
}

// Gives an id to each light that has no key of its own. It is made from the light's type and where
// it stands, or failing that from all its values, so that it lasts when others come and go.
void identify_lights(std::vector<Light>& lights);

}  // namespace ferry
