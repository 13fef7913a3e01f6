#pragma once

#include "render/surface.h"

namespace ferry {

// Where a path's texels come from. Each thread has its own.
class TexelSource {
 public:
  virtual ~TexelSource() = default;

  // False if the page is not at hand, and then the source should get it: no other level will do.
  // `asset` is an index into the scene's assets.
  virtual bool read(uint32_t asset, const TexelQuad& quad, Texels& texels) = 0;
};

// Texture coordinates for each unit of length, as the side of a square of the same area. A mapping
// that is stretched far, or collapses to a line, has next to no area, and would read the finest
// level from any distance. So the steeper coordinate sets a least value.
float uv_density(Vec3f u_gradient, Vec3f v_gradient);

// One bilinear lookup. `footprint` is in the mesh's texture coordinates; zero reads the finest
// level.
std::optional<TexelPatch> look_up(const SceneIndex& scene, const TextureBinding& binding, Vec2f uv,
                                  float footprint, TexelSource& source);

// A surface after its textures.
struct TexturedSurface {
  SurfaceParameters parameters;
  Vec3f normal;  // For shading; outside.
};

// `width` is how much of the surface the ray's cone covers. A sharp ray comes straight from the
// camera or a mirror. If a page is missing, the result is nothing, but every other page has still
// been asked for.
std::optional<TexturedSurface> apply_textures(const SceneIndex& scene, const Surface& surface,
                                              float width, bool is_sharp, TexelSource& source);

}  // namespace ferry
