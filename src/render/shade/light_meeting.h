#pragma once

#include "render/cast/traits.h"
#include "render/shade/packet.h"
#include "render/shade/twin_emitters.h"
#include "shading/lights/light_screen.h"

namespace ferry {

// Finds the emitters that a ray meets where it lands, apart from the primitive that it was cast to.
// The shot's lights are geometry outside the scene, so one may come first, lie on that primitive,
// or be gone through. And any emitter may have twins (twin_emitters.h).
class LightMeeting {
 public:
  // An emitter that lies where a lane's ray has landed.
  struct Twin {
    int lane;
    Emission emission;
    LightTraits traits;
  };

  LightMeeting(const Frame& frame, ShadingSource& source, Texturing& texturing)
      : frame_(frame), source_(source), texturing_(texturing) {}

  // The stage before shading. It finds the few ends that need `meet_shot_lights`.
  void screen(std::span<const RayEnd> ends);
  bool may_meet_lights(size_t end) const {
    return (screened_[end / LightProbe::kMostAtOnce] >> end % LightProbe::kMostAtOnce & 1) != 0;
  }
  // Gives the end the light that comes before its hit, or lies on it.
  void meet_shot_lights(RayEnd& end) const;
  // Of what a hit emits.
  LightTraits traits_of(const Hit& hit, NameKey object) const;

  // Begins a packet. The next two add to its twins.
  void clear();
  // What a ray sees of the shot's light on which it has landed.
  AreaLightSurface on_shot_light(const Landing& landing, int lane);
  // Widens the clearances, so that no ray that goes on meets a twin again.
  void on_primitives(const Packet& packet, const PerLane<HitPrimitive>& primitives,
                     const PerLane<SurfaceParameters>& surfaces, SurfacePoints& points);

  std::span<const Twin> twins() const { return twins_; }
  Mask lacking() const { return Mask::of_bits(lacking_); }  // A twin's texture page.
  // The lanes on whose primitive some emitter lies, even a black one.
  Mask met() const { return Mask::of_bits(met_); }

 private:
  Hit first_met(const PathRay& path, const Hit& in_scene) const;
  void add_light(const PathRay& path, int lane, AreaLightHit light);
  void add_twin_lights(const Landing& landing, int lane, const AreaLightHit& first);
  float add_twin_rows(const Landing& landing, int lane, const LandingPlace& place);
  float add_lying_light(const Landing& landing, int lane, const SurfacePoint& point);

  const Frame& frame_;
  ShadingSource& source_;
  Texturing& texturing_;
  std::vector<uint64_t> screened_;
  std::vector<Twin> twins_;
  uint32_t lacking_ = 0;
  uint32_t met_ = 0;
};

}  // namespace ferry
