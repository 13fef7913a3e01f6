#include "shading/bsdf.h"

namespace ferry {
namespace {

// Keeps every quotient finite when the viewer lies in the surface.
constexpr float kLeastCosine = 1e-5f;
// Below this total a surface is black, and its lobes' chances would overflow.
constexpr float kLeastTotal = 1e-20f;

Mask spreading(const auto& lobe) { return lobe.importance() > 0 && lobe.alpha() > 0; }

}  // namespace

template <typename Visit>
void Bsdf::for_each_lobe(Visit visit) const {
  visit(layers_.diffuse);
  if (layers_.specular) visit(*layers_.specular);
  if (layers_.glass) visit(*layers_.glass);
  if (layers_.coat) visit(*layers_.coat);
  if (layers_.sheen) visit(*layers_.sheen);
}

Bsdf::Bsdf(Mask lanes, const PerLane<SurfaceParameters>& surfaces, const WideVec3& wo,
           Mask from_outside, Mask panes, const PerLane<SurfaceExtras>* extras)
    : layers_(lanes, surfaces, {wo.x, wo.y, clamp(wo.z, kLeastCosine, 1)}, from_outside, panes,
              extras),
      spreads_through_(!is_black(layers_.diffuse.transmitted)) {
  if (layers_.glass)
    spreads_through_ = spreads_through_ || (spreading(*layers_.glass) && !layers_.glass->pane);
  for_each_lobe([&](const auto& lobe) {
    total_importance_ = total_importance_ + lobe.importance();
    spreads_ = spreads_ || spreading(lobe);
  });
  total_importance_ = max(total_importance_, kLeastTotal);
}

[[gnu::flatten]] BsdfValues Bsdf::evaluate(const WideVec3& wi) const {
  BsdfValues sum;
  for_each_lobe([&](const auto& lobe) {
    const Mask lanes = spreading(lobe);
    if (!any(lanes)) return;
    const BsdfValues term = select(lanes, lobe.evaluate(wi), BsdfValues{});
    sum = {sum.value + term.value, sum.pdf + lobe.importance() / total_importance_ * term.pdf};
  });
  return sum;
}

WideRgb Bsdf::evaluate_diffuse(const WideVec3& wi) const {
  return select(spreading(layers_.diffuse), layers_.diffuse.evaluate(wi).value, WideRgb{});
}

BsdfSamples Bsdf::sample(WideVec2 u_direction, Floats u_lobe) const {
  Mask found;
  Mask straight;
  WideVec3 wi = shading_normal();
  BsdfValues all;
  Floats alpha;
  for_each_lobe([&](const auto& lobe) __attribute__((flatten)) {
    const Floats chance = lobe.importance() / total_importance_;
    if (const Mask drawn = u_lobe >= 0 && u_lobe < chance; any(drawn)) {
      const LobeSamples sample = lobe.sample(u_direction, min(u_lobe / chance, kOneMinusEpsilon));
      found = found || (drawn && sample.found);
      wi = select(drawn, sample.wi, wi);
      all = select(drawn, {sample.delta_weight, chance}, all);
      straight = straight || (drawn && sample.straight);
      alpha = select(drawn && !sample.straight, lobe.alpha(), alpha);
    }
    u_lobe = u_lobe - chance;
  });

  // Any lobe that spreads could have drawn this direction, so they weigh it together.
  all = select(alpha > 0, evaluate(wi), all);
  const WideRgb weight = all.value / WideRgb::gray(all.pdf);
  return {wi, select(found && is_finite(weight), weight, WideRgb{}), select(alpha > 0, all.pdf, 0),
          alpha, straight};
}

WideRgb Bsdf::straight_through() const {
  if (!layers_.glass) return {};
  return select(layers_.glass->importance() > 0, layers_.glass->straight_through(), WideRgb{});
}

Floats Bsdf::eta() const {
  const std::optional<GlassLobe>& glass = layers_.glass;
  return glass ? select(glass->importance() > 0 && !glass->sheet, glass->eta, 1) : 1;
}

WideRgb albedo(const PerLane<SurfaceParameters>& surfaces) {
  using P = SurfaceParameters;
  const auto unit = [&](auto member) { return saturate(gather(surfaces, member)); };
  const Floats diffuse = (1 - unit(&P::metalness)) * (1 - unit(&P::transmission_weight));
  const Floats reflected = 1 - diffuse * (1 - unit(&P::diffuse_weight));
  return saturate(unit(&P::base_color) * reflected + unit(&P::diffuse_transmission) * diffuse);
}

}  // namespace ferry
