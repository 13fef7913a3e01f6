#pragma once

#include "base/math/box.h"

namespace ferry {

// A box counts as no nearer than this share of its radius.
inline constexpr float kLeastGapToBox = 1.0f / 16;

// Where an emitter is, which way it shines and how brightly: all that the light tree knows of it.
struct EmitterBounds {
  Box box;
  // It is brightest within the spread of its axis, and dark beyond the fade, which is measured on
  // from the spread and is at most a right angle. These defaults shine everywhere.
  Vec3f axis{0, 0, 1};
  float cos_spread = -1;
  float cos_fade = 1;
  double intensity = 0;    // Radiant intensity within the spread, averaged over the channels.
  bool is_shaped = false;  // If so, that is only its mean: see LightTree::Shaping.
};

}  // namespace ferry
