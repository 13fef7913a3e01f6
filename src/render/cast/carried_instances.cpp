#include "render/cast/carried_instances.h"

#include "geometry/instance_number.h"

namespace ferry {

[[gnu::flatten]] void CarriedInstance::put_within(const CarriedInstance& outer, bool is_wide,
                                                  bool needs_flow) {
  const Transform to_world = outer.pose.to_world(outer.excess);
  const Vec3d offset = to_world.linear * (to_double(pose.position) - to_double(excess));
  const Vec3d position = to_world.translation + offset;
  id = with_number(hash_of(outer.id, id) | 1, number_in(number_in(id) ? id : outer.id));
  bounds = {};
  pose = {pose.to_object * outer.pose.to_object, to_float(position),
          outer.pose.object != 0 ? outer.pose.object : pose.object};
  excess = is_wide ? to_float(to_double(pose.position) - position) : Vec3f{};
  if (!needs_flow) return;
  const Matrix3f linear = to_float(to_world.linear);
  flow = {outer.flow.at(to_float(offset)) + linear * flow.velocity,
          linear * flow.gradient * outer.pose.to_object};
  for (const auto axis : {&Matrix3f::x, &Matrix3f::y, &Matrix3f::z})
    flow.gradient.*axis += outer.flow.gradient.*axis;
}

}  // namespace ferry
