#pragma once

#include "shading/bsdf/lobe.h"
#include "shading/material/surface_parameters.h"

namespace ferry {

// All that a fibre scatters, by the model of Chiang, Bitterli, Tappan and Burley (2016). The fibre
// runs along +x toward its tip, and wo lies in the plane of x and +z. It has no layer above or
// below it, and one that absorbs nothing loses no light.
class HairLobe {
 public:
  // `offset` is where the ray met the fibre, from -1 to 1 along y.
  HairLobe(Mask lanes, const WideVec3& wo, Floats offset,
           const PerLane<SurfaceParameters>& surfaces, const PerLane<SurfaceExtras>& extras);

  Floats importance() const { return select(lanes_, Floats(1), Floats(0)); }
  Floats alpha() const { return 1; }
  BsdfValues evaluate(const WideVec3& wi) const;
  LobeSamples sample(WideVec2 u, Floats v) const;

 private:
  // How some light spreads along the fibre, about a cone.
  struct Cone {
    Floats density(Floats sine_in, Floats cosine_in) const;

    Floats sine;
    Floats cosine;
    Floats variance;
    Floats tail;  // exp(-2 / variance)
  };
  // How it spreads round the fibre: a logistic distribution, cut off half a turn from its peak.
  struct Fan {
    Floats density(Floats turns) const;

    Floats peak;  // These two are in turns.
    Floats scale;
    Floats tail;  // What is cut off at each end.
  };
  // The light that has crossed the fibre's inside so many times.
  struct Order {
    WideRgb share;
    Floats chance;
    Cone cone;
    Fan fan;
  };
  // R, TT and TRT. All the rest are one more order, which spreads evenly round the fibre.
  static constexpr int kNamedOrders = 3;

  Mask lanes_;
  std::array<Order, kNamedOrders + 1> orders_;
};

inline Mask is_hair(const PerLane<SurfaceExtras>& extras) {
  return !(gather(extras, &SurfaceExtras::hair) == 0);
}

// The colour of a thick coat of such fibres.
WideRgb hair_albedo(const PerLane<SurfaceExtras>& extras);

}  // namespace ferry
