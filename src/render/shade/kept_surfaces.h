#pragma once

#include "render/shade/packet.h"

namespace ferry {

// All that lighting needs to know of the surfaces on which some rays have landed: the points, and
// the materials after their textures. With those bytes and its ray, a landing can be shaded under
// other lights with no geometry and no texture. They never leave the process.
class KeptSurfaces {
 public:
  // What one packet has landed on.
  struct Eight {
    SurfacePoints& point;
    TexturedSurfaces& surfaces;
    PerLane<NameKey> objects;
  };

  void clear() { size_ = 0; }
  size_t memory() const { return allocated_bytes(bytes_); }

  // For lanes that have been shaded. It sets each one's `Landing::kept`.
  void add(const Packet& packet, Mask lanes, const Eight& from, bool needs_objects);
  // Empty if the landing was not added.
  ByteView of(const Landing& landing) const {
    return ByteView(bytes_).subspan(landing.kept.first, landing.kept.second);
  }

  // Returns each lane's `FirstHit::motion`.
  static PerLane<Vec2f> restore(const PerLane<const uint8_t*>& kept, Eight& to);

 private:
  Bytes bytes_;
  size_t size_ = 0;
};

}  // namespace ferry
