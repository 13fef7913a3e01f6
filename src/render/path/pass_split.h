#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "base/math/rgb.h"

namespace ferry {

// How some light is divided among the diffuse, specular and emission passes. The surface nearest
// the camera decides, and every later ray of the path carries its decision. By default the light is
// all specular, and the record is all zeros.
class PassSplit {
 public:
  PassSplit() = default;

  // For light that reaches the camera without scattering.
  static PassSplit emission() { return PassSplit(Codes{kEmission}); }

  // For scattered light, of which that share of each channel is diffuse and the rest is specular.
  // The square root is stored, so that the diffuse light under a bright highlight is not rounded
  // off.
  static PassSplit scattered(Rgb diffuse_share) {
    Codes codes{};
    for (int i = 0; i < 3; ++i) {
      if (diffuse_share[i] > 0)
        codes[i] = static_cast<uint16_t>(std::rint(std::sqrt(min(diffuse_share[i], 1.0f)) * kOne));
    }
    return PassSplit(codes);
  }

  bool is_emission() const { return codes_[0] == kEmission; }
  float diffuse_share(int channel) const {
    return square(static_cast<float>(codes_[channel]) / kOne);
  }

 private:
  using Codes = std::array<uint16_t, 3>;

  static constexpr float kOne = 0xfffe;
  static constexpr uint16_t kEmission = 0xffff;

  explicit PassSplit(Codes codes) : codes_(codes) {}

  Codes codes_{};
};

}  // namespace ferry
