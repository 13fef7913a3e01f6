#pragma once

#include "base/math/lanes.h"

// The medium under a surface, and how a walk chooses its steps there. See journal/subsurface.md.
namespace ferry {

struct SubsurfaceMedium {
  // The medium of which a half-space reflects `color` of diffuse light, as OpenPBR defines it.
  static SubsurfaceMedium that_reflects(const WideRgb& color, const WideRgb& mean_free_path,
                                        Floats anisotropy);

  // What stands for it at that step of a walk. A walk soon forgets its first direction, and goes on
  // in the isotropic medium that is similar. A very long one is diffusing, and takes ever longer
  // steps in media of the same diffusion length. So even a white one ends, and loses no light.
  SubsurfaceMedium at_step(Words step) const;

  WideRgb extinction;
  WideRgb absorbed;  // At each collision: one less the albedo of single scattering.
  Floats anisotropy;
};

// One step of eight walks: a turn, and a flight to the next collision.
//
// It is drawn by one of six strategies, and weighed by them all. Each follows one channel, either
// as light does or guided toward the surface (Dwivedi 1982; Krivanek and d'Eon 2014). Their chances
// come from the walk's weight and height, as if one had been chosen for the whole walk. So the
// weight is bounded however long the walk is, and however the channels differ.
class WalkStep {
 public:
  struct Flight {
    WideVec3 direction;
    Floats length;
  };

  // `height` is along `outward`, from where the walk began.
  WalkStep(const SubsurfaceMedium& medium, const WideRgb& weight, const WideVec3& outward,
           Floats height, Mask turns);

  // How much light the walk can still be expected to bring, for roulette. It is one at the start.
  Floats promise() const { return promise_; }
  // `before` is the direction so far, which is kept unless the walk turns.
  Flight sample(const WideVec3& before, const std::array<Floats, 4>& u) const;
  // The factor on the weight of a walk that has flown so far, to a collision or else to a surface.
  WideRgb weigh(const WideVec3& direction, Floats distance, Mask collides) const;

 private:
  SubsurfaceMedium medium_;
  WideVec3 outward_;
  Mask turns_;
  WideRgb decay_;  // Of the chance to come out, for each mean free path of depth.
  // The strategies' chances, which add up to `promise_`.
  WideRgb plain_;
  WideRgb guided_;
  Floats promise_;
};

}  // namespace ferry
