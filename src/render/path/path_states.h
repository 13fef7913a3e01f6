#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "base/math/rgb.h"

namespace ferry {

// Where a ray's light has got to in the automaton of the shot's light path expressions. One ray
// stands for all the rough lobes of the surface that it left, so each channel of its light is in
// two parts, which have a state each: what one surface scattered diffusely, and the rest. It is all
// zeros from the camera, and in a shot that has no such layers.
struct PathStates {
  struct Pair {
    uint8_t diffuse;
    uint8_t rest;
  };

  static constexpr uint16_t kStateBits = 0x7f;

  Pair of(int channel) const {
    const int both = channel == 0 ? red : red ^ others[channel - 1];
    return {static_cast<uint8_t>(both & kStateBits), static_cast<uint8_t>(both >> 8 & kStateBits)};
  }
  // Red must be set first.
  void set(int channel, Pair pair) {
    const auto both = static_cast<uint16_t>(pair.diffuse | pair.rest << 8);
    if (channel == 0) {
      red = both;
    } else {
      others[channel - 1] = both ^ red;
    }
  }

  float diffuse_share(int channel) const {
    return square(static_cast<float>(shares[channel]) / kWhole);
  }
  void set_diffuse_share(int channel, float share) {
    shares[channel] =
        share > 0 ? static_cast<uint16_t>(std::rint(std::sqrt(min(share, 1.0f)) * kWhole)) : 0;
  }
  PathStates without_diffuse() const { return {{}, red, others}; }

  // Whether the path has ended on something that glows, and not on one of the shot's lights.
  bool ends_in_glow() const { return (red & kGlow) != 0; }
  void end_in_glow() { red |= kGlow; }

  // Square roots, so that the diffuse light under a bright highlight is not rounded off.
  std::array<uint16_t, 3> shares{};
  uint16_t red = 0;
  std::array<uint16_t, 2> others{};  // The bits in which they differ from red's, as few rays' do.

 private:
  static constexpr float kWhole = 0xfffe;
  static constexpr uint16_t kGlow = 0x80;
};

}  // namespace ferry
