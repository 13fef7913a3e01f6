#pragma once

#include "render/merged/merged_caster.h"
#include "scene/merged/merged_tree_cache.h"

namespace ferry {

// Casts one thread's rays: through the scene's merged tree where that pays, and along their
// itineraries for whatever the tree cannot answer. Every final hit is the one that RayCaster alone
// would find.
class SceneCaster {
 public:
  // The gate counts the visits that it is asked about. Visits to merged regions do not pass through
  // it, so this adds an estimate of those to `visits`.
  SceneCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate,
              RegionFinder& finder, VisitCounter& visits);

  // These are as RayCaster's.
  void cast(std::span<Cast> casts, std::span<Cast> more = {});
  CarriedInstances& carried() { return plain_.carried(); }
  CastMeter& meter() { return plain_.meter(); }
  Cursor start_in_instance(const CarriedInstance& instance, Site part) {
    return plain_.start_in_instance(instance, part);
  }
  Site next_site(const Cast& cast) const { return plain_.next_site(cast); }

  // The tree for the casts that follow, which it keeps in memory. Null for none.
  void set_tree(std::shared_ptr<const MergedTree> tree) { tree_ = std::move(tree); }
  // How many paths a tracer should extend at a time: enough to keep the caster full, and few enough
  // that what they hit is still cached for shading. With a tree, it is the few rays left to
  // RayCaster that must fill it.
  size_t wave_size() const { return uses_tree() ? 1024 : 256; }
  // How many rays the tree has answered alone, since this was last called.
  uint64_t take_merged_rays() { return std::exchange(merged_rays_, 0); }

 private:
  struct Trial {
    size_t rays = 0;
    size_t unfinished = 0;
  };

  bool uses_tree() const { return tree_ && rays_to_bypass_ == 0; }
  void judge_tree(size_t rays, size_t unfinished);
  void finish_on_itineraries();

  RayCaster plain_;
  MergedCaster merged_;
  std::shared_ptr<const MergedTree> tree_;

  std::vector<Cast*> fresh_;
  std::vector<Cast*> unfinished_;
  std::vector<Cast> copies_;  // Of those, side by side.
  Trial trial_;
  size_t rays_to_bypass_ = 0;
  uint64_t merged_rays_ = 0;
};

}  // namespace ferry
