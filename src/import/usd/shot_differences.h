#pragma once

#include <nlohmann/json.hpp>

#include "scene/scene_names.h"
#include "shading/shot/shot.h"

namespace ferry::usd {

// The shot as JSON, in which each light also has the `path` of its prim, and has taken in its
// group's gain and tint as its `factor`. A list of links is an object, which says whether it has
// `all` objects, and lists those for which that is wrong as `but`.
nlohmann::json as_for_a_stage(const Shot& shot, const NameList& objects);

// Names all in which a layer's shot differs from the one that it was written for, beyond rounding
// and other ways of saying the same. Both are as `as_for_a_stage` gives them.
std::vector<std::string> shot_differences(const nlohmann::json& read, const nlohmann::json& wanted);

}  // namespace ferry::usd
