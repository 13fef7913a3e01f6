#include "render/cast/scene_caster.h"

namespace ferry {
namespace {

// A ray that the tree cannot finish costs more than if it had never tried. So the tree is judged
// on every so many rays, and if it left more than a share of them, many more go without it.
constexpr size_t kRaysInTrial = 4096;
constexpr double kMostUnfinished = 0.6;
constexpr size_t kRaysToBypass = 24 * kRaysInTrial;

}  // namespace

SceneCaster::SceneCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate,
                         RegionFinder& finder, VisitCounter& visits)
    : plain_(map, regions, gate), merged_(finder, plain_.carried(), visits, plain_.meter()) {}

void SceneCaster::cast(std::span<Cast> casts, std::span<Cast> more) {
  if (!uses_tree()) {
    rays_to_bypass_ -= min(rays_to_bypass_, casts.size() + more.size());
    return plain_.cast(casts, more);
  }
  fresh_.clear();
  unfinished_.clear();
  for (const std::span<Cast> list : {casts, more}) {
    for (Cast& cast : list) (cast.is_fresh() ? fresh_ : unfinished_).push_back(&cast);
  }
  const size_t resumed = unfinished_.size();
  merged_.cast(*tree_, fresh_, unfinished_);
  judge_tree(fresh_.size(), unfinished_.size() - resumed);
  finish_on_itineraries();
}

void SceneCaster::judge_tree(size_t rays, size_t unfinished) {
  merged_rays_ += rays - unfinished;
  trial_.rays += rays;
  trial_.unfinished += unfinished;
  if (trial_.rays < kRaysInTrial) return;
  if (static_cast<double>(trial_.unfinished) > kMostUnfinished * static_cast<double>(trial_.rays))
    rays_to_bypass_ = kRaysToBypass;
  trial_ = {};
}

void SceneCaster::finish_on_itineraries() {
  copies_.clear();
  for (const Cast* cast : unfinished_) copies_.push_back(*cast);
  plain_.cast(copies_, {}, tree_.get());
  for (size_t i = 0; i < copies_.size(); ++i) {
    copies_[i].skips_merged = false;
    *unfinished_[i] = copies_[i];
  }
}

}  // namespace ferry
