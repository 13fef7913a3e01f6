#pragma once

#include "base/math/elementary.h"
#include "base/math/rgb.h"

namespace ferry {

inline constexpr float kMiddleGray = 0.18f;

// From linear light of any brightness to what a display should give, from 0 to 1 and still linear.
// As on film, each channel follows an S-curve that holds middle gray in place and nears white four
// or five stops above it. A little of each channel leaks into the others on the way, so that a
// light of one pure colour also burns out to white; the leak is undone where it did not.
inline Rgb tone_map(Rgb light) {
  constexpr float kContrast = 1.4f;
  constexpr float kLeak = 0.08f;
  constexpr float kBrightest = 1e6f;

  const auto curve = [](float x) {
    const float y = kMiddleGray * elementary::pow(x / kMiddleGray, kContrast);
    return y / (y + (1 - kMiddleGray));
  };
  for (int i = 0; i < 3; ++i) light[i] = light[i] > 0 ? min(light[i], kBrightest) : 0;
  const Rgb leaked = mix(light, Rgb::gray(average(light)), kLeak);
  const Rgb film = {curve(leaked.r), curve(leaked.g), curve(leaked.b)};
  return saturate((film - Rgb::gray(kLeak * average(film))) / (1 - kLeak));
}

}  // namespace ferry
