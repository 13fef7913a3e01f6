#include "view.h"

#include <pxr/base/gf/frustum.h>
#include <pxr/usd/usdGeom/camera.h>

PXR_NAMESPACE_USING_DIRECTIVE

namespace hd_ferry {
namespace {

constexpr double kRounding = 1e-6;  // Hosts keep a camera in floats.
constexpr double kFarthest = 1e12;  // As in a shot.

JsValue as_json(const GfVec3d& v) { return JsArray{JsValue(v[0]), JsValue(v[1]), JsValue(v[2])}; }

bool is_same_pose(const GfMatrix4d& one, const GfMatrix4d& other) {
  for (int row = 0; row < 4; ++row) {
    const double scale = std::max(1.0, one.GetRow3(row).GetLength());
    if (!GfIsClose(one.GetRow3(row), other.GetRow3(row), kRounding * scale)) return false;
  }
  return true;
}

// A picture's sides are whole pixels, so a host's lens may differ from the camera's by one.
bool is_same_lens(const GfMatrix4d& one, const GfMatrix4d& other, const GfVec2i& size) {
  const double pixel = 1.0 / std::min(size[0], size[1]);
  for (int axis = 0; axis < 2; ++axis) {
    if (!GfIsClose(one[axis][axis] / other[axis][axis], 1, pixel) ||
        !GfIsClose(one[2][axis], other[2][axis], pixel) ||
        !GfIsClose(one[3][axis], other[3][axis], pixel))
      return false;
  }
  return one[2][3] == other[2][3];
}

JsObject lens_of(const GfMatrix4d& projection, const GfVec2i& size) {
  const bool is_orthographic = projection[2][3] == 0;
  const double aspect = projection[1][1] / projection[0][0];
  const double pixel_aspect = aspect * size[1] / size[0];
  const GfVec2d middle = is_orthographic ? -GfVec2d(projection[3][0], projection[3][1])
                                         : GfVec2d(projection[2][0], projection[2][1]);
  JsObject keys{
      {"fov_axis", JsValue("vertical")},
      {"orthographic_height", JsValue(is_orthographic ? 2 / projection[1][1] : 0)},
      {"shift", JsArray{JsValue(middle[0] * aspect / 2), JsValue(middle[1] / 2)}},
      {"pixel_aspect", JsValue(GfIsClose(pixel_aspect, 1, kRounding) ? 1 : pixel_aspect)}};
  if (!is_orthographic)
    keys["fov"] = JsValue(GfRadiansToDegrees(2 * std::atan(1 / projection[1][1])));
  return keys;
}

// An orthographic view may start behind its camera, and a shot's cannot.
JsObject pose_of(const GfMatrix4d& to_world, const GfRange1f& clipping) {
  const GfVec3d back = to_world.GetRow3(2).GetNormalized();
  const double behind = std::min(clipping.GetMin(), 0.0F);
  const double far = clipping.GetMax() - behind;
  const GfVec3d position = to_world.GetRow3(3) - back * behind;
  return {{"position", as_json(position)},
          {"look_at", as_json(position - back)},
          {"up", as_json(to_world.GetRow3(1))},
          {"mirrored", JsValue(to_world.GetDeterminant3() < 0)},
          {"lens_radius", JsValue(0)},
          {"near_clip", JsValue(clipping.GetMin() - behind)},
          {"far_clip", JsValue(far < kFarthest ? far : 0)}};
}

JsValue shot_with(const JsObject& camera) {
  return JsObject{{"camera", camera}, {"crop", JsValue()}};
}

}  // namespace

JsObject describe_view(const HdRenderPassState& state, const GfVec2i& size,
                       const StageAtTime& stage, const SdfPathVector& cameras) {
  const GfMatrix4d to_world = state.GetWorldToViewMatrix().GetInverse();
  const GfMatrix4d projection = state.GetProjectionMatrix();
  JsObject view{{"resolution", JsArray{JsValue(size[0]), JsValue(size[1])}}};
  if (stage.time.IsNumeric()) view["time"] = JsValue(stage.time.GetValue());
  JsObject keys = lens_of(projection, size);
  for (const SdfPath& path : cameras) {
    const UsdGeomCamera prim(stage.stage->GetPrimAtPath(path));
    if (!prim) continue;
    const GfCamera camera = prim.GetCamera(stage.time);
    const GfFrustum frustum = camera.GetFrustum();
    if (!is_same_pose(to_world, camera.GetTransform()) &&
        !is_same_pose(to_world, frustum.ComputeViewInverse()))
      continue;
    view["camera"] = JsValue(path.GetString());
    if (!is_same_lens(projection, frustum.ComputeProjectionMatrix(), size))
      view["shot"] = shot_with(keys);
    return view;
  }
  keys.merge(pose_of(to_world, state.GetCamera()->GetClippingRange()));
  view["shot"] = shot_with(keys);
  return view;
}

}  // namespace hd_ferry
