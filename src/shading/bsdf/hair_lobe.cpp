#include "shading/bsdf/hair_lobe.h"

#include "base/math/elementary.h"
#include "shading/bsdf/fresnel.h"

namespace ferry {
namespace {

using E = SurfaceExtras;
using Extras = PerLane<SurfaceExtras>;

constexpr float kLeastVariance = 1e-5f;
constexpr float kMostVariance = 100;
constexpr float kLeastScale = 1e-3f;  // In radians.
constexpr float kMostScale = 10;
// These two are MaterialX's.
constexpr float kDarkestColor = 1e-3f;
constexpr float kLeastWithoutMelanin = 1e-4f;

auto unit(const Extras& extras, auto member) { return saturate(gather(extras, member)); }

WideRgb each_channel(const WideRgb& c, auto function) {
  return {function(c.r), function(c.g), function(c.b)};
}

// Minus the logarithm.
WideRgb optical_depth(const WideRgb& color, float darkest = 1e-30f) {
  if (!any(color.r < 1 || color.g < 1 || color.b < 1)) return {};
  return each_channel(color, [&](Floats c) { return 0 - elementary::log(max(c, darkest)); });
}

Floats polynomial(Floats x, float first, auto... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return first;
  } else {
    return first + x * polynomial(x, rest...);
  }
}

// Chiang's fit: the optical depth of a coat's colour, over the root of one fibre's absorption.
Floats deepening(const Extras& extras) {
  return polynomial(unit(extras, &E::hair_radial_roughness), 5.969f, -0.215f, 2.532f, -10.73f,
                    5.574f, 0.245f);
}

// Along one radius.
WideRgb absorption(const Extras& extras) {
  const WideRgb root =
      optical_depth(unit(extras, &E::hair_color), kDarkestColor) / deepening(extras);
  const WideRgb dye = root * root + optical_depth(unit(extras, &E::hair_transmittance));
  const Floats concentration = unit(extras, &E::hair_melanin);
  if (!any(concentration > 0)) return dye;
  const Floats melanin = 0 - elementary::log(max(1 - concentration, kLeastWithoutMelanin));
  return dye + mix(optical_depth(unit(extras, &E::hair_eumelanin_color)),
                   optical_depth(unit(extras, &E::hair_pheomelanin_color)),
                   unit(extras, &E::hair_redness)) *
                   melanin;
}

Floats twentieth_power(Floats x) { return square(square(square(square(x)) * x)); }

Floats turns_of(Floats sine, Floats cosine) {
  return elementary::atan2(sine, cosine) * (kInversePi / 2);
}

Floats other_leg(Floats leg) { return safe_sqrt((1 - leg) * (1 + leg)); }

}  // namespace

// d'Eon's function (2011), with the Bessel function of Abramowitz and Stegun, 9.8.1 and 9.8.2.
Floats HairLobe::Cone::density(Floats sine_in, Floats cosine_in) const {
  constexpr float kJoin = 3.75f;
  const Floats x = cosine * cosine_in / variance;
  const Floats low = polynomial(square(min(x, kJoin) * (1 / kJoin)), 1.0f, 3.5156229f, 3.0899424f,
                                1.2067492f, 0.2659732f, 0.0360768f, 0.0045813f);
  const Floats inverse = 1 / max(x, kJoin);
  const Floats high =
      sqrt(inverse) * polynomial(kJoin * inverse, 0.39894228f, 0.01328592f, 0.00225319f,
                                 -0.00157565f, 0.00916281f, -0.02057706f, 0.02635537f, -0.01647633f,
                                 0.00392377f);
  const Floats off_cone = (square(sine_in - sine) + square(cosine_in - cosine)) / (2 * variance);
  const Floats exponent = min(off_cone + select(x < kJoin, x, 0), 40);
  return select(x < kJoin, low, high) * elementary::exp(-exponent) / (variance * (1 - tail));
}

// For each turn.
Floats HairLobe::Fan::density(Floats turns) const {
  const Floats apart = abs(turns - peak - floor(turns - peak + 0.5f));
  const Floats falloff = elementary::exp(-min(apart / scale, 30));
  return falloff / (scale * square(1 + falloff) * (1 - 2 * tail));
}

[[gnu::flatten]] HairLobe::HairLobe(Mask lanes, const WideVec3& wo, Floats offset,
                                    const PerLane<SurfaceParameters>& surfaces,
                                    const Extras& extras)
    : lanes_(lanes) {
  const Floats eta = clamp(gather(surfaces, &SurfaceParameters::ior), 1.001f, 100);
  const Floats sine = clamp(wo.x, -1, 1);
  const Floats cosine = wo.z;
  offset = clamp(offset, -1, 1);
  const Floats inner_cosine = other_leg(sine / eta);
  const Floats inner_offset = offset * cosine / (eta * inner_cosine);

  const Floats reflected = min(fresnel_dielectric(cosine * other_leg(offset), eta), 1 - 0x1p-20f);
  const Floats chord = 2 * other_leg(inner_offset) / inner_cosine;
  const WideRgb passed = each_channel(
      absorption(extras), [&](Floats depth) { return elementary::exp(-min(depth * chord, 12)); });
  const WideRgb again = passed * reflected;
  const WideRgb once = passed * square(1 - reflected);
  const WideRgb twice = once * again * unit(extras, &E::hair_trt_tint);
  orders_[0].share = unit(extras, &E::hair_r_tint) * reflected;
  orders_[1].share = unit(extras, &E::hair_tt_tint) * once;
  orders_[2].share = twice;
  orders_[3].share = twice * again / (WideRgb::gray(1) - again);
  Floats total = 1e-30f;
  for (const Order& order : orders_) total = total + max_component(order.share);
  for (Order& order : orders_) order.chance = max_component(order.share) / total;

  const Floats along = unit(extras, &E::hair_roughness);
  const Floats round = unit(extras, &E::hair_radial_roughness);
  const Floats deviation = along * (0.726f + 0.812f * along) + 3.7f * twentieth_power(along);
  const Floats scale =
      0.626657069f * round * (0.265f + round * (1.194f + 5.372f * twentieth_power(round)));
  const std::array<Floats, kNamedOrders> deviations = {1, gather(extras, &E::hair_tt_scale),
                                                       gather(extras, &E::hair_trt_scale)};
  const std::array<Floats, kNamedOrders> scales = {1, gather(extras, &E::hair_tt_radial_scale),
                                                   gather(extras, &E::hair_trt_radial_scale)};
  constexpr std::array<float, kNamedOrders> kShifts = {2, -1, -4};
  const Floats tilt = clamp(gather(extras, &E::hair_tilt), -1, 1);
  const Floats outer = turns_of(offset, other_leg(offset));
  const Floats crossing = 0.5f - 2 * turns_of(inner_offset, other_leg(inner_offset));
  for (int p = 0; p < kNamedOrders; ++p) {
    const auto shift = elementary::sin_cos_turns(tilt * kShifts[p]);
    const Floats variance = clamp(square(deviation * deviations[p]), kLeastVariance, kMostVariance);
    orders_[p].cone = {-(sine * shift.cos + cosine * shift.sin),
                       abs(cosine * shift.cos - sine * shift.sin), variance,
                       elementary::exp(-min(2 / variance, 40))};
    const Floats own = clamp(scale * scales[p], kLeastScale, kMostScale) * (kInversePi / 2);
    orders_[p].fan = {2 * outer + static_cast<float>(p) * crossing, own,
                      1 / (1 + elementary::exp(min(0.5f / own, 40)))};
  }
  orders_[3].cone = {-sine, cosine, orders_[2].cone.variance, orders_[2].cone.tail};
}

[[gnu::flatten, gnu::noinline]] BsdfValues HairLobe::evaluate(const WideVec3& wi) const {
  const Floats cosine = sqrt(square(wi.y) + square(wi.z));
  const Floats turns = turns_of(wi.y, wi.z);
  BsdfValues sum;
  for (int p = 0; p <= kNamedOrders; ++p) {
    const Order& order = orders_[p];
    Floats density = order.cone.density(wi.x, cosine) * (kInversePi / 2);
    if (p < kNamedOrders) density = density * order.fan.density(turns);
    // What is left of a far tail would only make denormals, and shadow rays that carry nothing.
    density = select(density < 1e-12f, 0, density);
    sum = {sum.value + order.share * density, sum.pdf + order.chance * density};
  }
  return sum;
}

[[gnu::flatten, gnu::noinline]] LobeSamples HairLobe::sample(WideVec2 u, Floats v) const {
  Cone cone = orders_[0].cone;
  Fan fan = orders_[0].fan;
  Floats left = v / orders_[0].chance;
  Mask is_even;
  for (int p = 1; p <= kNamedOrders; ++p) {
    const Order& order = orders_[p];
    v = v - orders_[p - 1].chance;
    const Mask drawn = v >= 0 && order.chance > 0;
    left = select(drawn, v / order.chance, left);
    for (Floats Cone::*member : {&Cone::sine, &Cone::cosine, &Cone::variance, &Cone::tail})
      cone.*member = select(drawn, order.cone.*member, cone.*member);
    for (Floats Fan::*member : {&Fan::peak, &Fan::scale, &Fan::tail})
      fan.*member = select(drawn, order.fan.*member, fan.*member);
    is_even = drawn;
  }

  const Floats drop = -cone.variance * elementary::log(1 - u.y + u.y * cone.tail);
  const Floats aside =
      safe_sqrt(drop * (2 - drop)) * elementary::sin_cos_turns(saturate(left) / 2).cos;
  const Floats sine = clamp((1 - drop) * cone.sine + aside * cone.cosine, -1, 1);

  const Floats kept = 1 - 2 * fan.tail;
  const Floats odds = (fan.tail + u.x * kept) / (fan.tail + (1 - u.x) * kept);
  const auto round =
      elementary::sin_cos_turns(select(is_even, u.x, fan.peak + fan.scale * elementary::log(odds)));
  return {lanes_, {sine, other_leg(sine) * round.sin, other_leg(sine) * round.cos}};
}

WideRgb hair_albedo(const Extras& extras) {
  const Floats factor = deepening(extras);
  return unit(extras, &E::hair_tt_tint) * each_channel(absorption(extras), [&](Floats depth) {
           return elementary::exp(-sqrt(depth) * factor);
         });
}

}  // namespace ferry
