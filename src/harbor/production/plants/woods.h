#pragma once

#include <memory>

#include "harbor/production/plants/flora.h"
#include "harbor/production/series.h"

namespace ferry::harbor {

// A wooded island, south of the city's waters. It is a square of tiles, so more plants make a wider
// island and never a heavier part.
class Woods {
 public:
  Woods(uint64_t plants, uint64_t seed);

  // On the ground in the middle, where the trees are only bushes.
  Vec3f glade() const { return on_ground(width() / 2, width() / 2); }

  Series tiles(const std::shared_ptr<const Flora>& flora, uint64_t region_size) const;

 private:
  static constexpr float kTileSide = 48;

  float width() const { return side_ * kTileSide; }
  // These are in metres from the island's north-west corner.
  Vec3f on_ground(float x, float z) const;
  void add_ground(Model& model, Vec2f corner) const;
  std::vector<Planting> plant(Vec2f corner, uint64_t count, Random& random) const;

  uint64_t plants_;
  uint64_t seed_;
  uint32_t side_ = 3;  // In tiles.
};

}  // namespace ferry::harbor
