#pragma once

#include "base/math/basis.h"
#include "render/cache/light_odds.h"
#include "render/shade/packet.h"
#include "shading/bsdf/bsdf.h"

namespace ferry {

// Path regularization (Kaplanyan and Dachsbacher 2013). Makes the surfaces rougher for paths that
// rough surfaces have already spread, so that light sampling can find what those surfaces reflect.
// A caustic is then blurred, where it would have been speckled. What the camera sees directly or in
// a mirror is not changed, and light still goes straight through a pane.
void regularize(const Frame& frame, const Packet& packet, TexturedSurfaces& surfaces);

// The odds of the lights in some lanes, from a light cache.
struct LearnedOdds {
  Mask lanes = false;
  PerLane<LightOdds> odds;
};

// The scattering events of a packet's paths. The rays that they cast go to its landings.
class Vertices {
 public:
  // `unlinked` and `unblocked` are each object's LinkClass among the sets of receivers and of
  // blockers.
  Vertices(const Frame& frame, const Packet& packet, Mask lanes, const SurfacePoints& point,
           const TexturedSurfaces& surfaces, Words unlinked = 0, Words unblocked = 0);

  // Next-event estimation. Returns the lanes that lacked a texture page.
  Mask sample_lights(Texturing& texturing, const LearnedOdds* learned = nullptr) const;
  // `glowing` are the lanes whose landing has given light. Returns those whose next ray goes under
  // the surface, for Walks to begin.
  Mask sample_bsdfs(Mask glowing) const;
  // The lanes that have landed on a pane.
  Mask panes() const;
  // For paths that may not scatter: those of `lanes` that have landed on a pane go through it.
  void cross_panes(Mask lanes, Floats weight = 1) const;

 private:
  WideRay spawn(const WideVec3& direction) const;
  Floats apply_lobe_factors(const PerLane<LightOrigin>& origins, const WideVec3& wi, WideRgb& value,
                            Floats& weight) const;
  Floats thin_out_shadows(const WideRgb& value) const;
  PerLane<PathStates> states_toward(Mask lanes, const WideVec3& wi, int draw_from,
                                    auto diffuse_share) const;
  PerLane<PathStates> states_after(Mask lanes, const BsdfSamples& sample, Mask is_diffuse) const;
  std::optional<TiltedBase> tilted_base(const TexturedSurfaces& surfaces) const;
  void follow_bumps(const TexturedSurfaces& surfaces);
  bool changes_solids(int lane, float height) const;
  void cross_solid(int lane, SolidStack& stack) const;
  bool heads_inside(int lane, float height) const;
  bool is_counted_through(int lane, float height, const LightTraits& light) const;
  Mask keep_lit_lobes(const PerLane<LightOrigin>& origins, const WideVec3& wi, WideRgb& value,
                      Mask& diffuses) const;
  Mask choose_diffuse(const BsdfSamples& sample, WideRgb& carried) const;
  CountedLights counted_through(int lane) const;
  CountedLights counted_toward(int lane, float height, bool is_spread) const;
  WideVec3 local_wo() const;
  std::array<Floats, 4> draw(uint32_t first_group) const;
  Floats ior_along(const WideVec3& direction) const;
  Mask normals_agree(const WideVec3& world, const WideVec3& local) const;
  void go_under(int lane, Vec3f direction, Throughput throughput) const;
  void cross_pane(int lane, Throughput throughput, bool is_charged) const;

  const Frame& frame_;
  const Packet& packet_;
  const SurfacePoints& point_;
  const PerLane<SurfaceParameters>& parameters_;
  const SolidSurfaces& solids_;
  const Mask strips_;
  const Mask hair_;
  const Floats side_;            // One if the path came from outside, else minus one.
  const Floats bulge_;           // Toward the side that the path came from.
  const BasisOf<Floats> basis_;  // Of the topmost layer.
  Bsdf bsdf_;
  const Words receiver_normal_;  // As the next ray will record it.
  const Words unlinked_;
  const Words unblocked_;
  const WideSampler sampler_;
};

}  // namespace ferry
