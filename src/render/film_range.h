#pragma once

#include "shading/shot.h"

namespace ferry {

// Throws BadInput with `source` if a light is so bright that the film's sums could not hold one
// sample of it. This is for new shots, and is no part of reading one.
void check_film_range(const Shot& shot, const std::string& source);

}  // namespace ferry
