#pragma once

#include "render/shade/packet.h"

namespace ferry {

// Eight rays, each where it has collided in a volume (scene/primitives/bricks.h).
//
// Rays collide as often as the densest colour, or the glow, asks. So every collision gives its
// share of the glow, and the path then either scatters, or *crosses*: it goes straight on, with the
// colours that the volume is clearer to. A crossing is no bounce, and a camera ray is still one
// after it.
class Collisions {
 public:
  Collisions(const Frame& frame, const Packet& packet, const PerLane<HitPrimitive>& bricks);

  // Next-event estimation. Returns the lanes that lacked a texture page.
  Mask sample_lights(Texturing& texturing) const;
  // Gives the paths their next rays. Returns the lanes that have crossed.
  Mask go_on() const;

  Vec3<Doubles> position;
  PerLane<NameKey> objects;
  // These four are shares of the rate of collisions.
  WideRgb emission;
  WideRgb scattering;
  WideRgb extinction;
  WideRgb clearness;

 private:
  void scatter(Mask lanes, WideVec2 u, const PerLane<Throughput>& throughput) const;
  void cross(int lane, Throughput throughput) const;

  const Frame& frame_;
  const Packet& packet_;
  const WideSampler sampler_;
  WideRay onward_;  // The rest of each ray.
  Floats anisotropy_;
  Words unlinked_;
};

}  // namespace ferry
