#include "bake/light_table.h"

#include <algorithm>

namespace ferry {

void LightTable::add(std::span<const EmissiveTriangle> lights, const Instance& instance) {
  if (lights.empty()) return;
  const LightPlacer place(instance);
  const std::lock_guard lock(mutex_);
  for (const EmissiveTriangle& light : lights) offer(place(light, grid_));
}

void LightTable::add(std::span<const LooseTriangle> triangles, const MaterialTable& materials,
                     const ImageBaker& images) {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (const LooseTriangle& triangle : triangles) {
    std::optional<EmissiveTriangle> light = light_of(triangle, materials[triangle.material]);
    if (!light) continue;
    if (light->texture.texture != 0) light->mean_texture = images.mean_of(light->texture.texture);
    if (!lock) lock.lock();
    offer(anchored(*light, exactly(light->corners), grid_));
  }
}

void LightTable::offer(const AnchoredLight& anchored) {
  const auto& [light, anchor] = anchored;
  if (first_dropped_ && precedence_of(light) > *first_dropped_) return;
  lights_.reserve(capacity(limit_));
  lights_.push_back(light);
  if (grid_.is_wide()) {
    anchors_.reserve(capacity(limit_));
    anchors_.push_back({light.id, anchor});
  }
  if (lights_.size() < capacity(limit_)) return;
  trim();
  if (grid_.is_wide()) trim_anchors();
}

void LightTable::trim() {
  drop_copies(lights_, &EmissiveTriangle::id);
  if (lights_.size() <= limit_) return;
  const auto end = lights_.begin() + static_cast<ptrdiff_t>(limit_);
  std::ranges::nth_element(lights_, end, {}, precedence_of);
  first_dropped_ = precedence_of(*end);
  lights_.resize(limit_);
}

// It leaves both lists sorted.
void LightTable::trim_anchors() {
  std::ranges::sort(lights_, {}, &EmissiveTriangle::id);
  drop_copies(anchors_, &LightAnchor::id);
  std::erase_if(anchors_, [&](const LightAnchor& one) {
    return !std::ranges::binary_search(lights_, one.id, {}, &EmissiveTriangle::id);
  });
}

std::vector<EmissiveTriangle> LightTable::take() {
  trim();
  trim_anchors();
  return std::move(lights_);
}

}  // namespace ferry
