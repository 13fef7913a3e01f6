#pragma once

#include <nlohmann/json_fwd.hpp>

#include "shading/shot/shot.h"

// Gives whatever has an up the scene's own. The defaults of a Z-up scene are those of a Y-up scene,
// turned a quarter about x. They are settled as a text is laid over a scene, so a job's shot has no
// axis. See journal/up-axis.md.
namespace ferry {

inline Vec3d zenith_of(UpAxis axis) { return axis == UpAxis::kZ ? Vec3d{0, 0, 1} : Vec3d{0, 1, 0}; }
inline UpAxis up_axis_of(const Shot& shot) { return shot.up_axis.value_or(UpAxis::kY); }

// The axis of a scene's shot that states none, by its camera and its sky. It is +y unless those
// show otherwise, and nothing if either axis is as likely. A bake leaves out +y where this gives
// it, so that part of the rule must never change.
std::optional<UpAxis> guess_up_axis(const Shot& shot);

// Also turns the values that have no effect yet: those of a fog with no density, and of a sky with
// no image.
void set_up_axis(Shot& shot, UpAxis axis);

// Turns the defaults of a light that has been given only its type.
void turn_defaults(UpAxis axis, Light& light);

// The values of a light that count only once it has a gobo, a profile, doors, a cone or an image.
// Each is true if the light had no use for that value before a text was read into it.
struct IdleBearings {
  explicit IdleBearings(const Light& light);
  // Gives those that the text has put to use, and has not stated, the defaults of the axis.
  void settle(UpAxis axis, const nlohmann::json& stated, Light& light) const;

  bool top = false;
  bool beam_axis = false;
  bool sky_matrix = false;
};

// An imported camera's `up` leans with its view. If a text turns that view and states no `up`, this
// keeps the horizon as level as it was.
void keep_horizon(const CameraSettings& before, UpAxis axis, const nlohmann::json& stated,
                  CameraSettings& camera);

}  // namespace ferry
