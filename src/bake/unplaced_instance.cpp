#include "bake/unplaced_instance.h"

#include "bake/placed_mesh.h"
#include "base/error.h"

namespace ferry {

std::optional<UnplacedInstance> UnplacedInstance::of(uint64_t id, AssetKey prototype,
                                                     const Transform& to_world,
                                                     const std::string& place,
                                                     std::string_view object,
                                                     const PoseChange& change) {
  FERRY_ASSERT(id != 0 && prototype != 0);
  if (!is_finite(to_world.linear) || !is_finite(to_world.translation) || !change.is_sound()) {
    throw BadInput("{}: the instance's transform has a number that is not finite", place);
  }
  if (cofactors(to_world.linear) == Matrix3d{{}, {}, {}}) return std::nullopt;
  if (!is_finite(to_float(to_world.linear.inverse()))) {
    throw BadInput("{}: the instance's transform is singular: it flattens its object", place);
  }
  UnplacedInstance instance{MovingInstance::id_in(change.span, id),
                            prototype,
                            to_world,
                            object.empty() ? 0 : name_key(object),
                            {},
                            false,
                            false,
                            change};
  const size_t kept = min(place.size(), instance.place.size() - 1);
  place.copy(instance.place.data(), kept, place.size() - kept);
  if (kept < place.size()) std::fill_n(instance.place.begin(), 3, '.');
  return instance;
}

void UnplacedInstance::require_in_range(const Bounds& bounds) const {
  if (!is_in_range(bounds.lower) || !is_in_range(bounds.upper))
    throw BadInput("{}: the instance reaches beyond {:g}", place.data(), kMaxCoordinate);
}

MovingInstance UnplacedInstance::set_in_motion(const Instance& start, const Box& object_bounds,
                                               bool is_wide) const {
  if (const auto instance = MovingInstance::of(start, change, object_bounds, is_wide))
    return *instance;
  throw BadInput("{}: the instance moves beyond {:g}", place.data(), kMaxCoordinate);
}

}  // namespace ferry
