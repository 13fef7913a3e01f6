#pragma once

#include "bake/bounds.h"
#include "bake/source.h"
#include "geometry/moving_instance.h"

namespace ferry {

// An instance, or one span of one that moves, before its prototype's bounds and the scene's origin
// are known.
struct UnplacedInstance {
  // Nothing if it draws nothing. Throws BadInput that starts with `place`.
  static std::optional<UnplacedInstance> of(uint64_t id, AssetKey prototype,
                                            const Transform& to_world, const std::string& place,
                                            std::string_view object, const PoseChange& change = {});
  // Gives those of a course that draw anything.
  static void for_each(uint64_t id, AssetKey prototype, const Course& to_world,
                       const std::string& place, std::string_view object, AssetKey nest,
                       auto take) {
    const Course::Leg still{to_world.start()};
    for (const auto& [from, change] : to_world.moves() ? to_world.legs() : std::span(&still, 1)) {
      std::optional<UnplacedInstance> instance = of(id, prototype, from, place, object, change);
      if (!instance) continue;
      instance->nest = nest;
      instance->is_animated = to_world.is_animated;
      instance->drifts = to_world.drifts();
      take(*instance);
    }
  }

  // Gives its transform, or a few along its way.
  void for_each_transform(auto take) const {
    take(to_world);
    if (!change.span.moves()) return;
    const int steps = 1 + static_cast<int>(change.turns * 32);
    for (int step = 1; step <= steps; ++step) take(change.applied_to(to_world, 1.0 * step / steps));
  }
  // Throws BadInput with its place, unless these bounds of it are.
  void require_in_range(const Bounds& bounds) const;
  // As MovingInstance::of. Throws BadInput with its place.
  MovingInstance set_in_motion(const Instance& start, const Box& object_bounds, bool is_wide) const;

  uint64_t id;
  AssetKey prototype;
  Transform to_world;
  NameKey object;
  std::array<char, 54> place;  // The end of it, padded with zeros.
  bool is_animated = false;
  bool drifts = false;
  PoseChange change;
  AssetKey nest = 0;  // If it is a member of one, `to_world` leads only into that.
};

}  // namespace ferry
