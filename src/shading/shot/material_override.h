#pragma once

#include <optional>
#include <string>

#include "base/math/rgb.h"

namespace ferry {

// Each value that is given replaces the baked one, and any texture on it.
struct MaterialOverride {
  static constexpr std::string_view kEvery = "*";

  std::string name;
  std::optional<Rgb> base_color;
  std::optional<float> metalness;
  std::optional<float> roughness;
  std::optional<float> specular_weight;
  std::optional<float> ior;
  std::optional<float> transmission_weight;
  std::optional<float> coat_weight;
  std::optional<float> coat_roughness;
  std::optional<Rgb> coat_color;
  std::optional<Rgb> sheen_color;
  std::optional<float> sheen_roughness;
  std::optional<float> anisotropy;           // By OpenPBR's model.
  std::optional<float> anisotropy_rotation;  // In degrees.
  std::optional<bool> thin_walled;
  // What is left of white light that has gone so far through solid glass. No baked glass absorbs.
  std::optional<Rgb> transmission_color;
  std::optional<float> transmission_depth;
};

}  // namespace ferry
