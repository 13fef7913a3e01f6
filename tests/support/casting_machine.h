#pragma once

#include <functional>

#include "base/units.h"
#include "render/cast/ray_caster.h"
#include "scene/region_cache.h"
#include "support/baked_scene.h"

namespace ferry::testing {

// A caster that has only some of a scene's regions in memory.
class CastingMachine final : public RegionFinder {
 public:
  using Sites = std::function<bool(Site)>;
  static bool all(Site /*site*/) { return true; }

  explicit CastingMachine(const BakedScene& scene, Sites held = all)
      : map(scene.index()->map()),
        visits(map.region_count()),
        caster(map, *this, visits),
        cache_(*scene.index(), scene, kGigabyte),
        reader_(cache_),
        held_(std::move(held)) {}

  const ResidentRegion* find(uint32_t region) override {
    return held_(region) ? &this->region(region) : nullptr;
  }
  uint64_t releases() const override { return releases_; }

  void hold(Sites held) {
    held_ = std::move(held);
    ++releases_;
  }
  // Whether it is held or not.
  const ResidentRegion& region(Site site) { return reader_.get(site); }
  void build_top(const Sites& chosen, uint32_t branches, size_t most_leaves = 1000,
                 std::span<const RaySegment> rays = {}) {
    std::vector<TreeTop::Choice> choices;
    for (Site site = 0; site < map.region_count(); ++site) {
      if (chosen(site)) choices.push_back({site, &region(site), branches});
    }
    caster.set_top(std::make_shared<TreeTop>(map, choices, most_leaves, rays));
  }
  // As a worker does when it forwards a ray.
  void send(Cast& cast, CastingMachine& to) {
    CarriedInstances& carried = caster.carried();
    if (const CarriedInstance* instance = carried.instance_of(cast.hit, map))
      cast.hit.instance = to.caster.carried().add(CarriedInstance(*instance));
    const std::span<const Errand> errands = carried.errands_of(cast.cursor);
    carried.remove_errands_of(cast.cursor);
    if (!errands.empty()) cast.cursor.errands = to.caster.carried().add(errands);
  }

  const SceneMap& map;
  VisitCounter visits;
  RayCaster caster;

 private:
  RegionCache cache_;
  RegionCache::Reader reader_;
  Sites held_;
  uint64_t releases_ = 0;
};

}  // namespace ferry::testing
