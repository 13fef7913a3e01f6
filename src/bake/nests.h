#pragma once

#include <map>

#include "bake/hull/spool.h"
#include "bake/unplaced_instance.h"

// A nest is a cut prototype that has instances, its members, in place of primitives. See
// journal/nested-instances.md.
namespace ferry {

// A member's pose is rounded in the world, where floats may be coarser than in its nest. So its
// bounds grow by as much as that can move a mesh, in a scene that is not wide.
Instance as_member(Instance instance);
MovingInstance as_member(MovingInstance instance);

// The members of all of a source's nests, which wait on disk if there is a folder for them. Any
// threads may read, while none adds.
class Nests {
 public:
  // A nest's members that are of one prototype.
  struct Share {
    uint64_t spans = 0;
    uint64_t instances = 0;
    double least_scale = kInfinity;
  };
  using TakeRun = std::function<void(std::span<const UnplacedInstance>)>;

  explicit Nests(std::optional<std::filesystem::path> scratch) : spool_(std::move(scratch)) {}

  void add(const UnplacedInstance& member);

  // Each comes after those that it holds. Throws BadInput if they lie too deep, or in a circle.
  std::vector<AssetKey> innermost_first() const;
  const std::map<AssetKey, Share>& shares_of(AssetKey nest) const { return nests_.at(nest).shares; }
  std::string place_of(AssetKey nest) const;
  // In parallel, and in a scattered order.
  void for_each_run(AssetKey nest, const TakeRun& take) const;

 private:
  struct Run {
    uint64_t first;
    uint64_t count;
  };
  struct Nest {
    std::vector<Run> runs;
    std::map<AssetKey, Share> shares;
  };

  std::vector<UnplacedInstance> read(Run run) const;

  Spool spool_;
  std::map<AssetKey, Nest> nests_;
};

}  // namespace ferry
