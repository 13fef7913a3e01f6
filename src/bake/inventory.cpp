#include "bake/inventory.h"

#include "bake/emitters.h"

namespace ferry {
namespace {

// Both halves of a quad, however many instances there are.
constexpr uint64_t kLeastLights = 2;

}  // namespace

Inventory::Inventory(Survey& survey, BakeBudget& budget) : survey_(survey), budget_(budget) {
  const uint64_t share = light_share();
  for (const auto& [key, prototype] : survey.prototypes()) {
    if (prototype.uses.in_world == 0) continue;
    const uint64_t quota =
        min(prototype.baked.emissive_triangles, max(kLeastLights, share / prototype.uses.in_world));
    if (quota == 0) continue;
    prototype_lights_.try_emplace(key, quota);
    prototype_light_memory_ += LightTable::memory(quota, {}, survey.has_motion());
  }
  budget.set_aside(prototype_light_memory_, "choosing the lights of instances");
}

// The most rows that the instances of any one prototype may offer, so that together they offer no
// more than a table. It keeps the work in proportion to the instances, not to all that they show.
uint64_t Inventory::light_share() const {
  const auto rows_with = [&](uint64_t share) {
    uint64_t rows = 0;
    for (const auto& [key, prototype] : survey_.prototypes()) {
      rows += min(share, prototype.uses.in_world * prototype.baked.emissive_triangles);
    }
    return rows;
  };
  uint64_t share = 0;
  for (uint64_t step = std::bit_floor(kMaxTableLights); step > 0; step /= 2) {
    if (rows_with(share + step) <= kMaxTableLights) share += step;
  }
  return share;
}

void Inventory::close_prototypes() {
  for (auto& [key, table] : prototype_lights_) {
    survey_.prototypes().at(key).baked.lights = table.take();
    if (!survey_.drifts()) survey_.prototypes().at(key).baked.light_motions = table.take_motions();
  }
  prototype_lights_.clear();
  const uint64_t size = min(survey_.counts().emissive_triangles, kMaxTableLights);
  budget_.set_aside(LightTable::memory(size, survey_.grid(), survey_.has_motion()),
                    "the table of lights");
  lights_.emplace(size, survey_.grid());
}

void Inventory::add(const UnplacedInstance& instance) {
  SceneHull& hull = instance.is_animated ? *action_hull_ : *set_hull_;
  instance.for_each_transform([&](const Transform& one) { hull.add(instance.prototype, one); });
  if (!instance.drifts) return;
  UnplacedInstance still = instance;
  still.change = {};
  survey_.settle(still, [&](const Instance& one) { add_opening_bounds(std::span(&one, 1)); });
}

void Inventory::add(std::span<const Instance> instances) {
  add_opening_bounds(instances);
  for (const Instance& instance : instances)
    lights_->add(survey_.find(instance.prototype)->baked, instance);
}

// A light that drifts is listed as a still one, since one that moves is given more slack.
void Inventory::add(std::span<const MovingInstance> instances) {
  for (const MovingInstance& instance : instances) {
    lights_->add(survey_.find(instance.prototype)->baked, instance,
                 survey_.drifts() ? PoseChange{} : instance.motion.change);
  }
}

SceneDescription Inventory::finish() {
  ScenePart part{.lights = lights_->take(),
                 .counts = {.triangles = triangles_, .emissive_triangles = emissive_triangles_},
                 .names = survey_.materials.names()};
  for (auto& [key, prototype] : survey_.prototypes()) {
    part.counts += prototype.counts();
    prototype.baked.lights = std::vector<EmissiveTriangle>();
  }
  budget_.give_back(prototype_light_memory_);
  for (const auto& [key, asset] : survey_.shot_images()) part.assets.push_back(asset);
  Hull of_set = std::exchange(set_hull_, {})->finish();
  part.hull = std::exchange(action_hull_, {})->finish();
  const bool has_both = !part.hull.empty() && !of_set.empty();
  part.hull.insert(part.hull.end(), of_set.begin(), of_set.end());
  if (has_both) part.hull = hull_of(part.hull);
  for (Vec3d& corner : part.hull) corner -= survey_.origin();
  for (Vec3d& corner : of_set) corner -= survey_.origin();
  return {.whole = std::move(part),
          .origin = survey_.origin(),
          .grid = survey_.grid(),
          .light_anchors = lights_->take_anchors(),
          .has_motion = survey_.has_motion(),
          .light_motions = lights_->take_motions(),
          .lasting_hull = std::move(of_set),
          .opening_bounds = opening_bounds_};
}

}  // namespace ferry
