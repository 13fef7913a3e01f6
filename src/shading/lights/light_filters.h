#pragma once

#include <map>

#include "shading/shot/light_settings.h"

namespace ferry {

// All the `blockers` of one light are its filter. Zero stands for none.
using LightFilter = uint32_t;

// A filter multiplies the light of a sample and of a hit alike, and changes no density.
class LightFilters {
 public:
  explicit LightFilters(std::span<const Light> lights);

  bool empty() const { return filters_.empty(); }
  // It knows the lights by their addresses.
  LightFilter of(const Light& light) const;
  // What is left at a point, in the shot's coordinates, of light that comes from that direction and
  // that far away.
  Rgb transmittance(LightFilter filter, Vec3d point, Vec3f direction, float distance) const;

  size_t resident_bytes() const;

 private:
  struct Placed {
    explicit Placed(const LightBlocker& blocker);
    // Each is 1 where it has its whole effect, and 0 where it has none.
    double cover(Vec3d point, Vec3d direction, double distance) const;
    double depth_at(Vec3d local) const;

    LightBlocker stated;
    Matrix3d to_local;
  };

  std::vector<std::vector<Placed>> filters_;
  std::map<const Light*, LightFilter> numbers_;
};

}  // namespace ferry
