#include "render/scene_caster.h"

namespace ferry {
namespace {

// A ray that the tree cannot finish costs more than if it had never tried. After a call in which
// over this share could not be finished, the next few go without the tree.
constexpr float kMostUnfinished = 0.6f;
constexpr uint32_t kCallsToBypass = 31;

}  // namespace

SceneCaster::SceneCaster(const SceneMap& map, RegionCache::Reader& regions, RegionGate& gate,
                         RegionFinder& finder, VisitCounter& visits)
    : plain_(map, regions, gate), merged_(finder, plain_.carried(), visits) {}

void SceneCaster::cast(std::span<Cast> casts, std::span<Cast> more) {
  if (!should_use_tree()) return plain_.cast(casts, more);
  fresh_.clear();
  unfinished_.clear();
  for (const std::span<Cast> list : {casts, more}) {
    for (Cast& cast : list) (cast.is_fresh() ? fresh_ : unfinished_).push_back(&cast);
  }
  const size_t resumed = unfinished_.size();
  merged_.cast(*tree_, fresh_, unfinished_);
  const size_t left = unfinished_.size() - resumed;
  merged_rays_ += fresh_.size() - left;
  if (static_cast<float>(left) > kMostUnfinished * static_cast<float>(fresh_.size() + 16))
    calls_to_bypass_ = kCallsToBypass;
  finish_on_itineraries();
}

bool SceneCaster::should_use_tree() {
  if (calls_to_bypass_ == 0) return tree_ != nullptr;
  --calls_to_bypass_;
  return false;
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
