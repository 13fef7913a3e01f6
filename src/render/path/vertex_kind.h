#pragma once

#include "shading/shot/shot.h"

namespace ferry {

// What a path scatters at. Each kind is counted by itself, against a limit of its own. All but the
// first are *minor* vertices, of which a path may have hundreds.
enum class VertexKind : uint8_t {
  kSurface,    // Or a point in the shot's fog.
  kFibre,      // A hair.
  kCollision,  // In a volume.
  kWalk,       // Where it goes under a surface. The bounce is where it comes out again.
};

// A path scatters at a vertex only if it has done so at fewer than this many of its kind.
inline uint32_t depth_limit(const Shot& shot, VertexKind kind) {
  if (kind == VertexKind::kFibre)
    return shot.hair_bounces.value_or(max(kUsualHairBounces, shot.bounces));
  if (kind == VertexKind::kCollision)
    return shot.volume_bounces.value_or(max(kUsualVolumeBounces, shot.bounces));
  return shot.bounces;
}

inline constexpr uint32_t kMostMinorVertices = kMaxHairBounces + kMaxVolumeBounces + kMaxBounces;
// See PathRay::crossings.
inline constexpr uint32_t kMostCrossings = 4095;

}  // namespace ferry
