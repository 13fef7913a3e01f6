#pragma once

#include "render/shade/packet.h"

namespace ferry {

// What a medium adds along the rays of a packet, between their origins and where they have landed.
//
// Every ray is shaded at its landing, dimmed by the medium, and also lights one point in the medium
// on its way. So neither a surface nor a halo depends on a path happening to stop there. Only the
// path's next ray is a matter of chance: it leaves from the medium as often as the medium is
// opaque, and otherwise from the surface. See journal/fog.md.
class MediumScattering {
 public:
  // It acts on those of `lanes` that are in the air and may still scatter.
  MediumScattering(const Frame& frame, const Packet& packet, Mask lanes);

  // Next-event estimation. Returns the lanes that lacked a texture page.
  Mask sample_lights(Texturing& texturing) const;
  // Call this last, since it replaces the next ray that the surface gave.
  void sample_phase() const;

 private:
  // A point on a lane's ray.
  struct Point {
    Ray from;          // The rest of that ray.
    float weight = 0;  // The share of the ray that scatters there, over the point's own density.
  };

  FogProfile profile(int lane) const { return {frame_.media.air(), packet_.paths[lane]->ray}; }
  std::optional<Ray> ray_at(int lane, double distance) const;
  LightSegment segment(int lane) const;
  Point choose_point(int lane, const LightSegment& segment, const ChosenLight& light,
                     float u) const;
  void mix_with_phase(const PerLane<ChosenLight>& chosen, const Receivers& receivers, Mask by_phase,
                      WideVec2 u, LightSamples& light) const;

  const Frame& frame_;
  const Packet& packet_;
  const WideSampler sampler_;
  const PhaseFunction phase_;
  const LinkClass unlinked_;
  const WideRgb scattered_;  // The paths' throughput, times the medium's colour.
  PerLane<double> opacity_{};
  Mask lanes_;
  Mask shown_;  // Those of them on which the medium is not held out.
};

}  // namespace ferry
