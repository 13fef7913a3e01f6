#include "render/cache/cell.h"

#include "base/math/elementary.h"

namespace ferry {

// The surfaces in view get about as many paths for each cell from any training, through any lens.
CellGrid::CellGrid(const Shot& training, Vec3d scene_origin)
    : origin_(scene_origin), camera_(training.camera.position - scene_origin) {
  constexpr double kShareOfOnePath = 24;
  constexpr double kLargestShare = 0.25;
  constexpr double kNarrowestView = 1.0 / 8;
  const CameraSettings& camera = training.camera;
  const double share =
      min(kShareOfOnePath / std::sqrt(training.light_cache_paths.value()), kLargestShare);
  const double view =
      camera.orthographic_height > 0 ? 0 : 3 * elementary::tan(radians(camera.fov) / 2);
  per_distance_ = to_float(share * clamp(view, kNarrowestView, 1.0));
  least_side_ = to_float(max(share * camera.orthographic_height, 0x1p-60));
}

}  // namespace ferry
