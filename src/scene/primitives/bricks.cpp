#include "scene/primitives/bricks.h"

#include "shading/material/material_overrides.h"

namespace ferry {

VolumeLook Bricks::look(const Region& region, const RegionMacrocell& cell,
                        const MaterialOverrides& shot) {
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

}  // namespace ferry
