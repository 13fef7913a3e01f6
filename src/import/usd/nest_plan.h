#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "bake/bounds.h"
#include "bake/source.h"
#include "geometry/instance_number.h"

namespace ferry::usd {

// One of a stream's prototypes, which may have meshes and also instances of others.
struct Prototype {
  // Some instances of one prototype. Their transforms lie together, with all the keys of each in
  // turn.
  struct Copies {
    Prototype* prototype;
    uint64_t first_transform;
    uint64_t count;
    uint64_t key_count;
    InstanceNumber first_number;
    bool is_animated = false;
    // If their numbers are not in a row: where those begin in a list.
    std::optional<uint64_t> first_listed_number{};
  };

  // One that comes to no more instances than this is never a nest.
  static constexpr double kFewInstances = 4;
  // An instance turns its nest in floats, which moves the ends of one this wide by a hundredth of a
  // unit.
  static constexpr double kWidestNest = 0x1p18;

  double width() const { return max_component(origins.upper - origins.lower); }
  bool is_wide() const { return width() > kWidestNest; }
  double flat_instances() const { return inner_instances + (has_meshes ? 1 : 0); }

  AssetKey key = 0;  // Of its meshes.
  // What the ids of its instances are made from. It is the key, but for any part that tells only
  // how the prototype drifts.
  AssetKey name = 0;
  bool has_meshes = false;
  std::atomic<bool> emits = false;  // One of those does.
  bool is_animated = false;         // Anything in it is, so its key and its bounds may be too.
  bool is_volume = false;
  bool holds_volumes = false;
  bool is_placed = false;  // It may then change no more, which rules out cycles.
  int depth = 0;
  double inner_instances = 0;  // What its copies multiply out to.
  std::vector<Copies> copies;
  Bounds origins;         // Of all the meshes in it, at any depth.
  std::string place;      // Of one of those.
  uint64_t in_world = 0;  // Its instances there that wait for the plan.

  // The rest is the plan.
  bool is_nest = false;       // If not, each of its instances becomes all that it lists.
  bool is_lifted = false;     // Its meshes are in no nest: the world has every instance of them.
  bool holds_lifted = false;  // Its own meshes, or any within it.
  double members = 0;         // How many instances it lists, without those.
};

// Decides which prototypes stay nests. The others are multiplied out: those for which that costs
// little, emitters that the light table has room for, and as many more as a scene's limits demand.
// So are those that are wide, unless that would add too many.
// Throws BadInput if that would be too many. Each prototype must come after those that it holds.
void plan_nests(std::span<Prototype* const> prototypes);

}  // namespace ferry::usd
