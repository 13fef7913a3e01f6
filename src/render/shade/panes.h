#pragma once

#include "render/cast/intersect.h"

// A pane is a sheet of glass so smooth that light goes straight through it. Light sampling sees
// through panes, so the sun shines in at a window. A sheet is any thin-walled glass (`is_sheet`).
// Only shading can tell whether a sheet is a pane, because its roughness may come from a texture.
//
// A shadow ray searches the regions in any order, and may meet one triangle twice, so it cannot
// multiply up the panes' colours as it goes. It only notes that it met a sheet. If nothing opaque
// blocks it, it is then *retraced*: it becomes a PathRay, which lands on each sheet in turn, is
// dimmed there by the textured material, and never scatters.
//
// Going through a pane is no scattering, and uses none of the shot's bounces. The exception is a
// landing that also casts a shadow ray or gives light, since a path has credit for only so many.
// See journal/thin-glass.md.
namespace ferry {

// The path that retraces a shadow ray.
PathRay retrace(const ShadowRay& shadow);
// What such a path brings, once it has passed all the panes.
Contribution light_of_retraced(const Frame& frame, const PathRay& path);

// The same path beyond a pane. `ray` leaves the pane's far side.
PathRay beyond_pane(const Frame& frame, const PathRay& path, const Ray& ray, Throughput throughput);

}  // namespace ferry
