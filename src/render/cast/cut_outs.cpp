#include "render/cast/cut_outs.h"

#include "geometry/triangle_lanes.h"

namespace ferry {

[[gnu::flatten]] void find_uvs(std::span<MaskedHit> hits) {
  for (size_t first = 0; first < hits.size(); first += kLaneCount) {
    const size_t count = min<size_t>(hits.size() - first, kLaneCount);
    const auto hit = [&](size_t lane) -> MaskedHit& { return hits[first + min(lane, count - 1)]; };
    const auto corner = [&](int which) {
      return gather_points(
          [&](int lane) { return PackedTriangle(hit(lane).word).position(which); });
    };
    const RayOf<Floats> rays{gather_points([&](int lane) { return hit(lane).ray->slab.origin; }),
                             gather_points([&](int lane) { return hit(lane).ray->direction; }),
                             gather_points([&](int lane) { return hit(lane).ray->excess; })};
    const WideVec3 weights = to_float(barycentric_weights(rays, {corner(0), corner(1), corner(2)}));
    for (int lane = 0; lane < static_cast<int>(count); ++lane) {
      MaskedHit& own = hits[first + lane];
      own.uv = interpolate(PackedTriangle(own.word).uvs(own.cut_out->uv_set),
                           Vec3f{weights.x[lane], weights.y[lane], weights.z[lane]});
    }
  }
}

}  // namespace ferry
