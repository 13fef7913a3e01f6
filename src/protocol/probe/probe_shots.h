#pragma once

#include "shading/shot/shot.h"

namespace ferry {

// Between them they use every key of a shot. The arguments name image blobs.
std::vector<Shot> probe_shots(const std::string& sky, const std::string& ies_profile);

}  // namespace ferry
