#pragma once

#include <cstdint>

// Which group of a Sampler's numbers each decision draws. Those that are made at every bounce take
// every second group from the one that is given here.
namespace ferry {

inline constexpr uint32_t kCameraNumbers = 0;

inline constexpr uint32_t kLightNumbers = 1;
// The time is the last of the first vertex's numbers for its light, so it is stratified together
// with the choice of that. The choice takes from it only what lies beyond its first 24 bits.
inline constexpr uint32_t kShutterNumbers = kLightNumbers;
inline constexpr uint32_t kBsdfNumbers = 2;
inline constexpr uint32_t kMediumPlaceNumbers = 1025;
inline constexpr uint32_t kMediumLightNumbers = 1026;
inline constexpr uint32_t kMediumPhaseNumbers = 2049;
inline constexpr uint32_t kSightNumbers = 2050;
inline constexpr uint32_t kFibreNumbers = 2561;
inline constexpr uint32_t kCollisionNumbers = 2562;
inline constexpr uint32_t kWalkNumbers = 3073;
inline constexpr uint32_t kRoundingNumbers = 3074;
inline constexpr uint32_t kNetworkNumbers = 3585;
inline constexpr uint32_t kLobeNumbers = 3586;
// Those serve for 256 vertices and panes. A longer path takes a new set of groups for each 256.
inline constexpr int kBitsOfNumbers = 12;
// Each step of a walk, and each crossing in a volume, takes a set beyond all those.
inline constexpr int kBitsOfAPathsNumbers = kBitsOfNumbers + 8;

}  // namespace ferry
