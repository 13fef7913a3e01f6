#pragma once

#include "render/shade/networks.h"

namespace ferry {

// Gives a program the geometry of eight hits.
class NetworkInputs {
 public:
  // `networks` has one for every lane, even for those whose results will not be used.
  NetworkInputs(const NetworkHits& hits, const PerLane<const RegionNetwork*>& networks)
      : hits_(hits),
        surfaces_(hits.surfaces),
        networks_(networks),
        origin_(hits.frame.scene->origin()) {}

  WideVec3 operator[](ProgramInput input) const;
  // It depends on the path alone, so a hit that is shaded again gets the same.
  Floats random(uint16_t salt) const;

 private:
  WideVec3 object_position() const;
  WideVec3 to_object(Vec3f direction) const;
  WideVec3 bitangent() const;
  WideVec3 step(int side) const;
  WideVec3 coordinate(uint8_t set, bool is_v) const;
  WideVec3 instance_place() const;

  const NetworkHits& hits_;
  const Surfaces& surfaces_;
  const PerLane<const RegionNetwork*>& networks_;
  Vec3d origin_;
  mutable std::optional<std::array<WideVec3, 2>> steps_;
};

}  // namespace ferry
