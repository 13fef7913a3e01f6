#pragma once

#include "shading/shot/light_settings.h"

// A source's disk, sphere or spot is a mesh at the frames that stretch it, and one change must suit
// both. So a mesh light is turned and sized as those are, about its `place_of`. A mesh with no area
// is left as it is.
namespace ferry {

// Turns it the shortest way. A closed mesh faces along its beam's axis, and an open one where its
// triangles do on the whole. An axis that points there turns too.
void face_mesh_toward(Vec3d direction, Light& light);

// Gives it the area of a disk of that radius, or of a sphere if it is closed.
void give_mesh_a_radius(double radius, Light& light);

// Sets its radiance so that from far away, in the direction that it faces, it has this intensity.
void give_mesh_an_intensity(Rgb intensity, Light& light);

}  // namespace ferry
