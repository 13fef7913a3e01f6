#pragma once

#include "scene/alpha_mask.h"
#include "scene/primitives/packed_triangle.h"

namespace ferry {

// A ray's hit on a triangle whose cut-out has a mask.
struct MaskedHit {
  const TriangleRay* ray;  // In the triangle's space.
  const uint32_t* word;    // The triangle's.
  const TextureBinding* cut_out;
  const AlphaMask* mask;
  Vec2f uv;
};

// Gives each its `uv`, with the bits of Triangles::uv, but eight at a time.
void find_uvs(std::span<MaskedHit> hits);

// The chance that a surface is there.
inline float presence_at(Vec2f uv, const TextureBinding& cut_out, const AlphaMask& mask) {
  return cut_out.strength *
         mask.coverage(cut_out.transform.point(uv), cut_out.wrap_u, cut_out.wrap_v);
}

}  // namespace ferry
