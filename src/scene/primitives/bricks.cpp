#include "scene/primitives/bricks.h"

#include "scene/primitives/brick_tracker.h"
#include "shading/material/material_overrides.h"

namespace ferry {

VolumeLook Bricks::look(const Region& region, const RegionMacrocell& cell, const MaterialOverrides& shot) {
  const VolumeLook& baked = region.volume_looks[cell.look];
  if (!shot.changes_volumes()) return baked;
  return shot.applied(region.materials[region.surfaces[cell.surface].material].name, baked);
}

Rgb Bricks::tint(const Region& region, const Record& brick, Vec3f point) {
  if (brick.tints == RegionBrick::kNone) return Rgb::gray(1);
  const Float4 place = to_lanes((point - brick.lower) * ((TintChannel::kSide - 1) / brick.size));
  const auto& [red, green, blue] = region.brick_tints[brick.tints];
  return {red.at(place), green.at(place), blue.at(place)};
}

[[gnu::flatten]] Bricks::Collision Bricks::first_collision(const Region& region, const RegionMacrocell& cell,
                                               const LeafRay& ray) {
  const VolumeLook own = look(region, cell, *ray.traits.volumes);
  BrickTracker tracker(region, cell, ray,
                  own.collision_rate(ray.ray.ray.direction) * own.presence_at(ray.traits.time));
  while (tracker.step()) {
    if (tracker.threshold() < cell.least || tracker.threshold() < tracker.field())
      return {tracker.brick(), tracker.distance()};
  }
  return {};
}

[[gnu::flatten]] uint32_t Bricks::cut_threads(const Region& region, const RegionMacrocell& cell,
                                              const LeafRay& ray, uint32_t cut) {
  const VolumeLook own = look(region, cell, *ray.traits.volumes);
  const Rgb extinction = own.extinction();
  const float most = max_component(extinction);
  const float least = min(extinction.r, min(extinction.g, extinction.b)) * cell.least;
  const bool are_apart = ray.traits.has_threads_apart;
  BrickTracker tracker(region, cell, ray,
                  most * own.presence_at(ray.traits.time) * (are_apart ? 8.0f : 1.0f));
  while (cut != kAllThreads && tracker.step()) {
    const uint32_t at_risk = (are_apart ? 0x010101U << tracker.thread() : kAllThreads) & ~cut;
    if (at_risk == 0 || tracker.distance() == ray.limit) continue;
    const float threshold = tracker.threshold() * most;
    if (threshold < least) {
      cut |= at_risk;
      continue;
    }
    const Rgb here = extinction * tracker.field() * tint(region, region.bricks[tracker.brick()], tracker.point());
    cut |= at_risk & ((threshold < here.r ? 0xffU : 0) | (threshold < here.g ? 0xff00U : 0) |
                      (threshold < here.b ? 0xff0000U : 0));
  }
  return cut;
}

}  // namespace ferry
