#pragma once

#include "base/math/rgb.h"
#include "base/name_id.h"
#include "render/path/path_states.h"
#include "shading/lights/light_groups.h"

// What shading gives to the film.
namespace ferry {

// Light for a pixel.
struct Contribution {
  Rgb color;
  LightGroup group = 0;
  PathStates states;
  // Zero, unless it is the indirect light of a shot with a clamp. It is then one more than its
  // sample.
  uint32_t clamped_sample = 0;
};

// What a camera ray saw, for alpha and the AOVs. In the training of a light cache it is the path's
// cut instead, and has only the `cell`, and the path's weight in `albedo`.
struct FirstHit {
  Rgb albedo;
  Vec3f normal;
  float depth = 0;
  NameId object = 0;
  Vec3f position;  // In the source scene's own coordinates.
  Vec2f motion{};  // As Camera::pace_of gives it.
  uint64_t cell = 0;
};

}  // namespace ferry
