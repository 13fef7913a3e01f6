#include "render/cast/packet.h"

namespace ferry {

void Packet::cross_media(const Frame& frame) {
  PerLane<float> fog;
  PerLane<Rgb> solid;
  fog.fill(1);
  solid.fill(Rgb::gray(1));
  for (const int lane : live) {
    const PathRay& path = *paths[lane];
    if (!path.solids.empty()) {
      const Medium medium = frame.objects.medium_within(path.solids);
      solid[lane] = frame.materials.transmittance(medium, distance[lane]);
    } else if (frame.fog.is_there()) {
      fog[lane] = frame.fog.transmittance(path.ray, distance[lane]);
    }
  }
  through_fog = gather([&](int lane) { return fog[lane]; });
  throughput *= gather([&](int lane) { return solid[lane]; });
}

}  // namespace ferry
