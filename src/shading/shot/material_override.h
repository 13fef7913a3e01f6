#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>

#include "base/math/rgb.h"

namespace ferry {

// Each value that is given replaces the baked one, and any texture on it.
struct MaterialOverride {
  static constexpr std::string_view kEvery = "*";

  template <typename Value>
  std::optional<Value> find(std::string_view parameter) const {
    const auto found = values.find(parameter);
    return found == values.end() ? std::nullopt : std::optional(std::get<Value>(found->second));
  }

  std::string name;
  // By the names in shading/material/parameter_table.h, whose texts the keys point to.
  std::map<std::string_view, std::variant<float, Rgb, bool>> values;
  // What is left of white light that has gone so far through solid glass. No baked glass absorbs.
  std::optional<Rgb> transmission_color;
  std::optional<float> transmission_depth;
  // For the volumes that have this material. The first two are factors.
  std::optional<float> volume_density;
  std::optional<Rgb> volume_emission;
  std::optional<Rgb> volume_color;
  std::optional<float> volume_anisotropy;
};

}  // namespace ferry
