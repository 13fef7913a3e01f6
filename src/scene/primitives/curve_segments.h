#pragma once

#include "geometry/curves/curve_surface.h"
#include "geometry/motion.h"
#include "scene/primitives/leaf_ray.h"
#include "scene/region.h"

namespace ferry {

// A region's curves, as traversal sees them. A leaf of `nodes` is a whole CurveTree, for a
// CurveRay to walk, and a primitive is a StoredSegment.
class CurveSegments {
 public:
  struct Record {
    uint32_t surface;
    uint32_t index;
    uint32_t point;
  };
  struct Records {
    Record operator[](uint32_t primitive) const {
      const StoredSegment segment(curves, primitive);
      return {segment.run().surface, segment.run().index + segment.place(), primitive};
    }

    const CurveView& curves;
  };

  static std::span<const BvhNode> nodes(const Region& region) { return region.curves.top_nodes; }
  static Records records(const Region& region) { return {region.curves}; }
  static bool holds(const Region& region, uint32_t primitive) {
    return primitive < region.curves.points.size() &&
           StoredSegment(region.curves, primitive).exists();
  }
  static void fetch_leaf(const Region& region, uint32_t) { prefetch(region.curves.trees.data()); }
  static void fetch_surface(const Region& region, const Record& record) {
    prefetch(&region.curves.points[record.point]);
  }

  static CurveSurface surface(const StoredSegment& segment, const Ray& ray,
                              const RayTraits& traits) {
    return {segment.at(KeyPair::at(traits.time, segment.run().spans + 1).weight), ray,
            traits.leaves_fibre};
  }
  static Vec2f uv(const StoredSegment& segment, const CurveSurface& surface, uint8_t uv_set) {
    const Vec2f first = segment.uv(uv_set, 0);
    const Vec2f uv = first + (segment.uv(uv_set, 1) - first) * surface.along;
    return {uv.x, uv_set == 0 && segment.run().v_runs_across != 0 ? surface.across : uv.y};
  }
  static Vec2f uv(const Region& region, const Record& record, const Ray& ray, uint8_t uv_set,
                  const RayTraits& traits) {
    const StoredSegment segment(region.curves, record.point);
    return uv(segment, surface(segment, ray, traits), uv_set);
  }
  static Vec3f velocity(const Region& region, const Record& record, const Ray& ray,
                        const RayTraits& traits) {
    const StoredSegment segment(region.curves, record.point);
    const uint32_t spans = segment.run().spans;
    const CurveSurface met = surface(segment, ray, traits);
    const float time = KeyPair::at(traits.time, spans + 1).weight;
    return to_float(segment.velocity(met.position, met.along, time)) * static_cast<float>(spans);
  }
  // The segments of a curve have no surface in common.
  static bool owns(const Region&, const Record&, const auto&...) { return true; }
  static uint32_t hash(const Region& region, const Record& record) {
    return static_cast<uint32_t>(
        hash_bytes(bytes_of(region.curves.points.subspan(record.point, 2))));
  }
};

}  // namespace ferry
