#pragma once

#include "base/math/transform.h"
#include "import/pbrt/lexer.h"

namespace ferry::pbrt {

// Reads the numbers of Translate, Scale, Rotate, LookAt, Transform, ConcatTransform or Identity,
// and returns what becomes of the current transform. Nothing for any other directive.
std::optional<Transform> read_transform_directive(std::string_view directive, const Place& place,
                                                  Lexer& lexer, const Transform& current);

}  // namespace ferry::pbrt
