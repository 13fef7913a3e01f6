#pragma once

#include "import/udim.h"

namespace ferry {

// Moves a surface along its normal, by `offset` plus `binding.strength` times a channel of an
// image. Lengths are in the surface's own space.
struct Displacement {
  ImageSource image;  // With `tiles`, it shows only where there is no tile.
  std::map<UdimNumber, ImageSource> tiles;
  TextureBinding binding;
  float offset = 0;
  double edge_length = 0;  // Of the triangles. With zero, they are about as large as texels.
  // If there is one, it makes the true height of that. Zero is at `origin` in its object space.
  std::shared_ptr<const Program> program;
  Vec3d origin;

  // Along one side of its largest image.
  double texels_across() const;

  struct Place {
    const ImageSource* image;
    Vec2<double> point;  // From 0 to 1 across the image, before wrapping.
    Wrap wrap_u;
    Wrap wrap_v;
  };
  // The column and the row of the tile under a uv. On a border it is the one toward `middle`, which
  // is the uv of the face's middle.
  Vec2<double> tile_at(Vec2f uv, Vec2f middle) const;
  // In that tile, which is clamped at its edges; or in `image` if there is no such tile.
  Place place_of(Vec2f uv, Vec2<double> tile) const;
};

}  // namespace ferry
