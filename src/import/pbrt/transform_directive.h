#pragma once

#include "base/math/transform.h"
#include "import/pbrt/lexer.h"

namespace ferry::pbrt {

// pbrt's current transform, which has one value as the shutter opens and one as it closes.
struct CurrentTransform {
  Transform start;
  Transform end;

  bool moves() const;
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
