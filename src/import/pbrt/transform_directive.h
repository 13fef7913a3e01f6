#pragma once

#include "import/pbrt/lexer.h"
#include "import/transform_keys.h"

namespace ferry::pbrt {

// Those of TransformTimes, and those of the camera's shutter.
struct Times {
  double start = 0;
  double end = 1;
  double shutter_open = 0;
  double shutter_close = 1;
};

// pbrt's current transform, which has one value until its start time and one from its end time on.
struct CurrentTransform {
  Transform start;
  Transform end;
  Vec3d look_at_up;  // The up vector of its last LookAt, in the space that `start` leads to.

  TransformKeys over(const Times& times) const;
};

// Which of those two the directives change, as ActiveTransform says.
struct ActiveTimes {
  bool start = true;
  bool end = true;
};

// If the directive is one that changes the current transform, this reads its arguments, applies it
// and returns true.
bool follow_transform_directive(std::string_view directive, const Place& place, Lexer& lexer,
                                ActiveTimes active, CurrentTransform& current);

}  // namespace ferry::pbrt
