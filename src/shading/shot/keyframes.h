#pragma once

#include <nlohmann/json.hpp>

#include "shading/shot/shot_fields.h"

namespace ferry {

// Replaces each {"keys": {"1": a, "24": b}} within `json` by its value at that frame. Numbers, and
// lists of them, move evenly from key to key; anything else changes at its key. Before the first
// key and after the last, that key holds. The frame may lie between two whole ones. Throws
// BadInput.
nlohmann::json at_frame(const nlohmann::json& json, double frame, const shot_fields::Place& place);

// Whether any value within `json` is given by keys.
bool has_keys(const nlohmann::json& json);

}  // namespace ferry
