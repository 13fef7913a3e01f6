#include "bake/light_table.h"

#include <algorithm>

namespace ferry {

void LightTable::add(const BakedPrototype& prototype, const Instance& instance,
                     const PoseChange& change) {
  if (prototype.lights.empty()) return;
  const LightPlacer place(instance, change);
  const std::lock_guard lock(mutex_);
  auto motion = prototype.light_motions.begin();
  for (const EmissiveTriangle& light : prototype.lights) {
    const bool deforms = motion != prototype.light_motions.end() && motion->id == light.id;
    if (const auto placed = place(light, deforms ? &*motion++ : nullptr, grid_)) offer(*placed);
  }
}

void LightTable::offer(const AnchoredLight& anchored) {
  const auto& [light, anchor, motion] = anchored;
  if (first_dropped_ && precedence_of(light) > *first_dropped_) return;
  lights_.reserve(capacity(limit_));
  lights_.push_back(light);
  if (grid_.is_wide()) {
    anchors_.reserve(capacity(limit_));
    anchors_.push_back({light.id, anchor});
  }
  if (motion) {
    motions_.reserve(capacity(limit_));
    motions_.push_back(*motion);
  }
  if (lights_.size() < capacity(limit_)) return;
  trim();
  if (grid_.is_wide() || !motions_.empty()) trim_companions();
}

void LightTable::trim() {
  drop_copies(lights_, &EmissiveTriangle::id);
  if (lights_.size() <= limit_) return;
  const auto end = lights_.begin() + static_cast<ptrdiff_t>(limit_);
  std::ranges::nth_element(lights_, end, {}, precedence_of);
  first_dropped_ = precedence_of(*end);
  lights_.resize(limit_);
}

// It leaves all the lists sorted.
void LightTable::trim_companions() {
  std::ranges::sort(lights_, {}, &EmissiveTriangle::id);
  const auto trim_list = [&]<typename T>(std::vector<T>& list) {
    drop_copies(list, &T::id);
    std::erase_if(list, [&](const T& one) {
      return !std::ranges::binary_search(lights_, one.id, {}, &EmissiveTriangle::id);
    });
  };
  trim_list(anchors_);
  trim_list(motions_);
}

std::vector<EmissiveTriangle> LightTable::take() {
  trim();
  trim_companions();
  return std::move(lights_);
}

}  // namespace ferry
