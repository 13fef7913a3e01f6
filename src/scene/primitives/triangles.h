#pragma once

#include "scene/primitives/leaf_ray.h"
#include "scene/primitives/packed_triangle.h"
#include "scene/primitives/triangle_packing.h"

namespace ferry {

// A region's triangles, as traversal sees them. Every kind in Primitives (kinds.h) has these
// members. What they give depends on the primitive and the ray alone, and never on the region.
class Triangles {
 public:
  // Generic code reads only the `surface`, and the `index` within its mesh.
  struct Record {
    PackedTriangle packed;
    uint32_t surface;
    uint32_t index;
  };
  // A triangle's number is that of its word. Members that the caller does not read cost nothing.
  struct Records {
    [[gnu::always_inline, gnu::flatten]] Record operator[](uint32_t triangle) const {
      const PackedTriangle packed(words + triangle);
      return {packed, packed.surface(), packed.index()};
    }

    const uint32_t* words;
  };

  static std::span<const BvhNode> nodes(const Region& region) { return region.triangle_nodes; }
  static Records records(const Region& region) { return {region.triangle_words.data()}; }
  // Whether a number, which may have come from anywhere, is a primitive's.
  static bool holds(const Region& region, uint32_t number) {
    return is_triangle_of(region, number);
  }

  // Prefetches the records from this one to the end of its leaf.
  static void fetch_leaf(const Region& region, uint32_t first) { at(region, first).fetch(); }
  // The same for what shading reads.
  static void fetch_surface(const Region&, const Record& triangle) {
    triangle.packed.fetch_lanes(1);
    triangle.packed.fetch_attributes();
  }

  // For cut-outs. Of neighbours that a ray hits in one point, only one owns it.
  static Vec2f uv(const Region&, const Record& triangle, const Ray& ray, uint8_t uv_set,
                  const RayTraits&) {
    return interpolate(triangle.packed.uvs(uv_set),
                       to_float(barycentric_weights(ray, triangle.packed.corners())));
  }
  static bool owns(const Region&, const Record& triangle, const TriangleRay& ray,
                   const RayTraits&) {
    return owns_ray(ray, triangle.packed.corners());
  }
  // For ties: a hash of all that it has at its corners.
  static uint32_t hash(const Region&, const Record& triangle) { return hash(triangle.packed); }

 private:
  static PackedTriangle at(const Region& region, uint32_t triangle) {
    return PackedTriangle(region.triangle_words.data() + triangle);
  }

  [[gnu::noinline, gnu::flatten]] static uint32_t hash(PackedTriangle triangle) {
    uint64_t hash = 0;
    const auto add = [&](uint64_t word) {
      hash = std::rotl((hash ^ word) * 0x9e3779b97f4a7c15, 29);
    };
    const Corners corners = triangle.corners();
    const std::array<uint32_t, 3> normals = triangle.normals();
    const std::array uv_sets = {triangle.uvs(0), triangle.uvs(1)};
    for (int corner = 0; corner < 3; ++corner) {
      const RegionVertex vertex{corners[corner], normals[corner]};
      for (const uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(vertex)) add(word);
      // A region leaves out coordinates that are all zero, of either sign.
      for (const auto& uvs : uv_sets) add(std::bit_cast<uint64_t>(uvs[corner] + Vec2f{}));
    }
    return static_cast<uint32_t>(scramble(hash));
  }
};

}  // namespace ferry
