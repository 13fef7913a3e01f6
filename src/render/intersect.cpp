#include "render/intersect.h"

namespace ferry {
namespace {

// One corner of each triangle in a leaf. Lanes past the last triangle repeat it.
inline Point8 load_corner(const RegionVertex* vertices, const RegionTriangle* triangles,
                          uint32_t last, int corner) {
  const auto pair = [&](uint32_t lane) {
    const auto at = [&](uint32_t i) {
      return &vertices[triangles[min(i, last)].vertices[corner]].position.x;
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

enum class Goal { kClosestHit, kAnyHit };

template <Goal kGoal>
class Search {
 public:
  Search(const SiteGeometry& geometry, const TriangleRay& ray, Hit& hit)
      : geometry_(geometry), world_ray_(ray), hit_(hit) {}

  Walk run() {
    const Region& region = geometry_.region.geometry();
    if (geometry_.instance != nullptr) return in_instance(*geometry_.instance, Hit::kNone);
    if (in_triangles(region, world_ray_, {}) == Walk::kStop) return Walk::kStop;
    return walk_bvh(region.instance_nodes, world_ray_.slab, hit_.distance,
                    [&](uint32_t first, uint32_t count) {
                      for (uint32_t place = first; place < first + count; ++place) {
                        if (in_instance(region.instances[place], place) == Walk::kStop)
                          return Walk::kStop;
                      }
                      return Walk::kContinue;
                    });
  }

 private:
  // Whose triangles are being searched.
  struct Owner {
    uint64_t instance = 0;
    uint32_t place = Hit::kNone;
    Interval inside{0, kInfinity};
  };

  Walk in_instance(const Instance& instance, uint32_t place) {
    const Interval inside = world_ray_.slab.cross(instance.bounds);
    if (inside.empty() || inside.near > hit_.distance) return Walk::kContinue;
    const Region& prototype = place == Hit::kNone ? geometry_.region.geometry()
                                                  : geometry_.region.prototype(instance.prototype);
    return in_triangles(prototype, TriangleRay(instance.in_object_space(world_ray_.ray)),
                        {instance.id, place, inside});
  }

  Walk in_triangles(const Region& region, const TriangleRay& ray, const Owner& owner) {
    float limit = owner.inside.unclamped_limit(hit_.distance);
    const auto test_leaf = [&](uint32_t first, uint32_t count) {
      const auto corner = [&](int which) {
        return load_corner(region.vertices.data(), &region.triangles[first], count - 1, which);
      };
      uint32_t passed = pass_edges(ray, corner(0), corner(1), corner(2)) & ((1U << count) - 1);
      for (; passed != 0; passed &= passed - 1) {
        if (!offer(region, ray, owner, first + std::countr_zero(passed))) continue;
        if constexpr (kGoal == Goal::kAnyHit) return Walk::kStop;
        limit = owner.inside.unclamped_limit(hit_.distance);
      }
      return Walk::kContinue;
    };
    return walk_bvh(region.triangle_nodes, ray.slab, limit, test_leaf, region.triangles.data());
  }

  // Whether a triangle that passed the edge test became the hit.
  bool offer(const Region& region, const TriangleRay& ray, const Owner& owner, uint32_t place) {
    const RegionTriangle& triangle = region.triangles[place];
    const std::optional<float> unclamped = hit_distance(ray, region.corners(triangle));
    if (!unclamped) return false;
    const float distance = owner.inside.clamp(*unclamped);
    if (kGoal == Goal::kAnyHit ? distance >= hit_.distance : distance > hit_.distance) return false;

    const RegionSurface& surface = region.surfaces[triangle.surface];
    const TriangleId id = triangle_id(owner.instance, surface.mesh, triangle.index);
    if (distance == hit_.distance && id > hit_.id) return false;
    if (surface.cut_out != RegionSurface::kOpaque &&
        !(draw_for(id) < presence(region, triangle, region.bindings[surface.cut_out], ray.ray))) {
      return false;
    }
    hit_ = {id, distance, geometry_.site, place, owner.place};
    return true;
  }

  float presence(const Region& region, const RegionTriangle& triangle,
                 const TextureBinding& cut_out, const Ray& ray) const {
    if (cut_out.texture == 0) return cut_out.strength;
    const Vec2f uv = interpolate(region.corner_uvs(triangle),
                                 to_float(barycentric_weights(ray, region.corners(triangle))));
    const AlphaMask& mask = geometry_.region.mask(cut_out.texture);
    return cut_out.strength *
           mask.coverage(cut_out.transform.point(uv), cut_out.wrap_u, cut_out.wrap_v);
  }

  // The same number for this ray and triangle, in whichever region they meet.
  float draw_for(TriangleId id) const {
    const auto words = std::bit_cast<std::array<uint64_t, 3>>(world_ray_.ray);
    return unit_float(hash_of(words[0], words[1], words[2], id));
  }

  const SiteGeometry& geometry_;
  const TriangleRay& world_ray_;
  Hit& hit_;
};

}  // namespace

Hit intersect_shot_lights(const Frame& frame, const Ray& ray) {
  const std::optional<AreaLightHit> light = frame.lights.intersect(ray);
  if (!light) return {};
  return {light->emitter, light->distance, Hit::kShotLight};
}

void intersect(const SiteGeometry& geometry, const TriangleRay& ray, Hit& hit) {
  Search<Goal::kClosestHit>(geometry, ray, hit).run();
}

bool occludes(const SiteGeometry& geometry, const TriangleRay& ray, float distance) {
  Hit end{.distance = distance};
  return Search<Goal::kAnyHit>(geometry, ray, end).run() == Walk::kStop;
}

}  // namespace ferry
