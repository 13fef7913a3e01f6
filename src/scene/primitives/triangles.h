#pragma once

#include "scene/region.h"

namespace ferry {

// A region's triangles, as traversal sees them. Every kind in Primitives (kinds.h) has these
// members. What they give depends on the primitive and the ray alone, and never on the region.
class Triangles {
 public:
  using Record = RegionTriangle;        // It has a `surface`, and an `index` within its mesh.
  using Shape = CornerLanes;            // Of one.
  using Lanes = std::array<Point8, 3>;  // The shapes of a leaf. Spare lanes repeat the last.

  static std::span<const BvhNode> nodes(const Region& region) { return region.triangle_nodes; }
  static std::span<const Record> records(const Region& region) { return region.triangles; }

  [[gnu::always_inline]] static Lanes lanes(const Region& region, uint32_t first, uint32_t count) {
    const Leaf leaf{&region.triangles[first], count, region.vertices.data()};
    return {leaf.corners(0), leaf.corners(1), leaf.corners(2)};
  }
  // Prefetches what `lanes` reads beyond the records. Neighbours share most of their cache lines,
  // so half of the corners reach nearly all of them.
  static void fetch_lanes(const Region& region, uint32_t first, uint32_t count) {
    const Leaf leaf{&region.triangles[first], count, region.vertices.data()};
    for (const uint32_t vertex : leaf.first->vertices) prefetch(leaf.vertices + vertex);
    for (const uint32_t vertex : leaf.first[count - 1].vertices) prefetch(leaf.vertices + vertex);
#pragma GCC unroll 6
    for (uint32_t lane = 1; lane < kMaxLeafItems - 1; ++lane)
      prefetch(leaf.vertices + leaf.in_lane(lane).vertices[lane % 3]);
  }
  // The same for what shading reads.
  static void fetch_surface(const Region& region, const Record& triangle) {
    for (const uint32_t vertex : triangle.vertices) {
      prefetch(&region.vertices[vertex]);
      prefetch(region.uvs.data() + (region.uvs.empty() ? 0 : vertex));
    }
  }
  static Shape shape(const Region& region, const Record& triangle) {
    // The fourth lane would hold the normal's bits, which as a float may be a slow denormal.
    const auto corner = [&](int which) {
      const float* position = &region.vertices[triangle.vertices[which]].position.x;
      return _mm_blend_ps(_mm_loadu_ps(position), _mm_setzero_ps(), 8);
    };
    return {corner(0), corner(1), corner(2)};
  }
  static Shape shape(const Lanes& lanes, uint32_t lane) {
    const auto corner = [&](const Point8& p) {
      return _mm_setr_ps(p.axis[0][lane], p.axis[1][lane], p.axis[2][lane], 0);
    };
    return {corner(lanes[0]), corner(lanes[1]), corner(lanes[2])};
  }

  // The bounds. Every box that leads to a primitive holds its own box, or a cell's piece of that.
  static Box box(const Shape& shape) {
    const auto point = [](Float4 p) { return Vec3f{p[0], p[1], p[2]}; };
    return own_box({point(shape.a), point(shape.b), point(shape.c)});
  }
  // It holds the own box of each, since padding grows with a box.
  static Box box(const Lanes& lanes) {
    const auto& [a, b, c] = lanes;
    Box box;
    for (int axis = 0; axis < 3; ++axis) {
      box.lower[axis] = least_lane(min8(min8(a.axis[axis], b.axis[axis]), c.axis[axis]));
      box.upper[axis] = -least_lane(-max8(max8(a.axis[axis], b.axis[axis]), c.axis[axis]));
    }
    return padded(box);
  }

  // The exact hit, in the three steps of geometry/triangle.h. The first gives a bit for each lane
  // that passes. The last gives a distance within `own_box`, or one that is not positive.
  [[gnu::always_inline]] static uint32_t screen(const TriangleRay& ray, const Lanes& lanes) {
    return pass_edges(ray, lanes[0], lanes[1], lanes[2]);
  }
  static Interval cross_box(const TriangleRay& ray, const Shape& shape) {
    return cross_own_box(ray, shape);
  }
  static float distance(const TriangleRay& ray, const Shape& shape, Interval own_box) {
    return hit_distance(ray, shape, own_box);
  }

  // For cut-outs. Of neighbours that a ray hits in one point, only one owns it.
  static Vec2f uv(const Region& region, const Record& triangle, const Ray& ray, uint8_t uv_set, const auto&) {
    return interpolate(region.corner_uvs(triangle, uv_set),
                       to_float(barycentric_weights(ray, region.corners(triangle))));
  }
  static bool owns(const Region& region, const Record& triangle, const TriangleRay& ray, const auto&) {
    return owns_ray(ray, region.corners(triangle));
  }
  // For ties: a hash of all that it has at its corners.
  static uint32_t hash(const Region& region, const Record& triangle) {
    uint64_t hash = 0;
    const auto add = [&](uint64_t word) {
      hash = std::rotl((hash ^ word) * 0x9e3779b97f4a7c15, 29);
    };
    for (const uint32_t vertex : triangle.vertices) {
      for (const uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(region.vertices[vertex]))
        add(word);
      // A region leaves out coordinates that are all zero, of either sign.
      for (const std::span<const Vec2f> uvs : {region.uvs, region.second_uvs})
        add(uvs.empty() ? 0 : std::bit_cast<uint64_t>(uvs[vertex] + Vec2f{}));
    }
    return static_cast<uint32_t>(scramble(hash));
  }

 private:
  struct Leaf {
    // For each size of leaf, the byte at which each lane's triangle starts.
    static constexpr auto kOffsets = [] {
      std::array<std::array<uint8_t, kMaxLeafItems>, kMaxLeafItems + 1> lanes{};
      for (uint32_t size = 1; size <= kMaxLeafItems; ++size) {
        for (uint32_t lane = 0; lane < kMaxLeafItems; ++lane) {
          lanes[size][lane] = static_cast<uint8_t>(min(lane, size - 1) * sizeof(RegionTriangle));
        }
      }
      return lanes;
    }();

    const RegionTriangle& in_lane(uint32_t lane) const {
      return *reinterpret_cast<const RegionTriangle*>(reinterpret_cast<const char*>(first) +
                                                      kOffsets[count][lane]);
    }

    // The same corner of every triangle.
    [[gnu::always_inline]] Point8 corners(int corner) const {
      const auto pair = [&](uint32_t lane) {
        const auto at = [&](uint32_t i) {
          return &vertices[in_lane(i).vertices[corner]].position.x;
        };
        return _mm256_loadu2_m128(at(lane + 4), at(lane));
      };
      const Float8 a = pair(0), b = pair(1), c = pair(2), d = pair(3);
      const Float8 xy_first = _mm256_unpacklo_ps(a, b);
      const Float8 xy_second = _mm256_unpacklo_ps(c, d);
      return {{_mm256_shuffle_ps(xy_first, xy_second, 0x44),
               _mm256_shuffle_ps(xy_first, xy_second, 0xee),
               _mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0x44)}};
    }

    const RegionTriangle* first;
    uint32_t count;
    const RegionVertex* vertices;
  };
};

}  // namespace ferry
