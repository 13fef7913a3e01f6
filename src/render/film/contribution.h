#pragma once

#include <array>

#include "base/math/rgb.h"
#include "base/name_id.h"
#include "render/path/caught.h"
#include "render/path/path_states.h"
#include "shading/lights/light_groups.h"
#include "shading/network/primvar_layout.h"

// What shading gives to the film.
namespace ferry {

// Light for a pixel.
struct Contribution {
  Rgb color;
  LightGroup group = 0;
  PathStates states;
  Caught caught = Caught::kNo;
  // Zero, unless it is the indirect light of a shot with a clamp. It is then one more than its
  // sample.
  uint32_t clamped_sample = 0;
};

// What few shots ask of a first hit. It is all zeros for the others.
struct HitDetails {
  NameId material = 0;
  NameId asset = 0;
  NameId instance = 0;
  std::array<Vec3f, kMostPrimvarLayers> primvars{};  // One for each of Aovs::primvars.
};

// What a camera ray saw, for alpha and the AOVs. In the training of a light cache it is the path's
// cut instead, and has only the `cell`, and the path's weight in `albedo`.
struct FirstHit {
  Rgb albedo;
  Vec3f normal;
  float depth = 0;
  NameId object = 0;
  Vec3f position;        // In the source scene's own coordinates.
  Vec2f motion{};        // As Camera::pace_of gives it.
  float view_depth = 0;  // The depth along the view. It is set only for a deep image.
  uint64_t cell = 0;
  HitDetails details{};
};

}  // namespace ferry
