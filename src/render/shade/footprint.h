#pragma once

#include "render/shade/surface.h"
#include "scene/texture.h"

namespace ferry {

// Eight rays where they land.
struct RayCones {
  WideVec3 direction;
  Floats width;
  Mask is_sharp;  // It comes straight from the camera or a mirror.
};

// What eight lookups may average, in a mesh's texture coordinates. New ones read the finest level.
//
// A lookup blurs equally in all directions, while a cone covers an ellipse. For a sharp ray it is
// therefore only as wide as that ellipse is narrow, and the pixel's samples average the rest.
struct Footprints {
  // The sides of the squares that `locate_texels` should be given for images of those sizes, laid
  // on the mesh along those axes.
  Floats widths_in(const WideVec2& u_axis, const WideVec2& v_axis, Words width, Words height) const;

  Floats side;                   // Of a square about as large as the ellipse.
  std::array<WideVec2, 2> axes;  // Conjugate diameters of the ellipse.
  Mask is_sharp;
};

Footprints footprints_of(const RayCones& cones, const WideVec3& normal, const UvPoints& uvs);

// Of ellipses with those conjugate diameters.
Footprints footprints_of(const WideVec2& first, const WideVec2& second, Mask is_sharp);

// Two steps of unit length across each ray, carried along it to the surface.
std::array<WideVec3, 2> steps_across(const WideVec3& direction, const WideVec3& normal);

// Texture coordinates for each unit of length, as the side of a square of the same area. A mapping
// that is stretched far, or collapses to a line, has next to no area, and would read the finest
// level from any distance. So the steeper coordinate sets a least value.
Floats uv_density(const WideVec3& u_gradient, const WideVec3& v_gradient);

}  // namespace ferry
