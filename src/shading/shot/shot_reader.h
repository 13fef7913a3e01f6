#pragma once

#include <nlohmann/json.hpp>

#include "shading/shot/shot_fields.h"

// Reads the records of a shot, whose values have no keys. Whatever the JSON leaves out stays as it
// is. Each function throws BadInput.
namespace ferry {

// These leave room for a mesh's positions, which must be in range too.
inline constexpr double kFarthestMeshCenter = shot_fields::Rule::kLargest / 2;
inline constexpr shot_fields::Rule kMeshRadius{1e-12, 1e10};

// Throws BadInput unless `check_shot` would pass the light.
void check_light(const Light& light, const shot_fields::Place& place);

std::optional<std::string> read_base(const nlohmann::json& document,
                                     const shot_fields::Place& place);
// Returns its `shutter`, which a Shot does not keep.
std::optional<double> read_settings(const nlohmann::json& document, const shot_fields::Place& place,
                                    Shot& shot);
void read_camera(const nlohmann::json& json, const shot_fields::Place& place,
                 CameraSettings& camera);
// It must have a "type", and all that its type needs.
void read_light(const nlohmann::json& json, const shot_fields::Place& place, UpAxis axis,
                Light& light);
void read_light_change(const nlohmann::json& json, const shot_fields::Place& place, UpAxis axis,
                       Light& light);

}  // namespace ferry
