#include "geometry/instance.h"

namespace ferry {

std::optional<Instance> Instance::place(uint64_t id, uint64_t prototype, const Box& object_bounds,
                                        const Transform& to_world, bool is_wide) {
  const Pose pose{to_float(to_world.linear.inverse()), to_float(to_world.translation)};
  Instance instance{{id, prototype, {}, pose}};
  if (is_wide) instance.excess = to_float(to_double(pose.position) - to_world.translation);
  const Transform rounded = pose.to_world(instance.excess);
  // Padding can take a mesh that has been anchored a little out of range.
  const float range = is_wide ? 2 * kMaxCoordinate : kMaxCoordinate;
  if (!is_finite(pose.to_object) || !is_finite(rounded.linear)) return std::nullopt;

  for (int corner = 0; corner < 8; ++corner) {
    Vec3f point;
    for (int axis = 0; axis < 3; ++axis) {
      point[axis] = (corner >> axis & 1 ? object_bounds.upper : object_bounds.lower)[axis];
    }
    const Vec3f placed = to_float(rounded.point(to_double(point)));
    if (!is_finite(placed) || max_component(abs(placed)) > range) return std::nullopt;
    instance.bounds.add(placed);
  }
  // Rounding the ray in object space costs in proportion to the distance from the instance's
  // origin.
  const Box& box = instance.bounds;
  const float reach =
      max_component(max(abs(box.lower - pose.position), abs(box.upper - pose.position)));
  const Vec3f slack = Vec3f{1, 1, 1} * (reach * 0x1p-18f);
  instance.bounds = padded(padded({box.lower - slack, box.upper + slack}));
  return instance;
}

}  // namespace ferry
