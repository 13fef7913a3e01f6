#pragma once

#include <cstdint>

namespace ferry {

// What happens to a path between the camera and a light, as far as an expression can tell.
enum class PathEvent : uint8_t {
  kDiffuse,
  kTranslucency,  // Diffuse transmission.
  kSubsurface,    // A whole walk, from where it goes in to where it comes out.
  kGlossy,
  kMirror,
  kGlossyCoat,
  kSmoothCoat,
  kSheen,
  kHair,
  kRoughGlass,  // These two are transmission.
  kSmoothGlass,
  kVolume,  // Or the fog.
  kCount,
};

inline constexpr int kPathEvents = static_cast<int>(PathEvent::kCount);

}  // namespace ferry
