#pragma once

#include "render/texturing.h"

// The stages that start a path and carry it on. Each is a pure function of the frame and the ray.
// Those that return nothing lacked a texture page: call them again when it has come.
namespace ferry {

PathRay start_path(const Frame& frame, Pixel pixel, uint32_t sample);

// For a ray that met no triangle: it hit one of the shot's lights, or left the scene.
std::optional<Scatter> shade_without_geometry(const Frame& frame, const PathRay& path,
                                              const Hit& hit, TexelSource& texels);

std::optional<Scatter> shade_triangle(const Frame& frame, const PathRay& path, const Hit& hit,
                                      const SiteGeometry& geometry, TexelSource& texels);

}  // namespace ferry
