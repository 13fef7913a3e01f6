#include "shading/media/subsurface.h"

#include "base/math/basis.h"
#include "base/math/elementary.h"

namespace ferry {
namespace {

constexpr float kMostAnisotropy = 0.95f;
constexpr uint32_t kAnisotropicSteps = 12;
constexpr uint32_t kFineSteps = 128;
constexpr int kBitsOfStepsToDouble = 5;
// The share of walks that are not guided. They find the light that comes through a thin part.
constexpr float kPlainShare = 0.25f;
constexpr float kLeastOdds = 0.1f;
constexpr float kMostDecay = 0.9f;

WideRgb each(const WideRgb& c, auto function) {
  return {function(c.r), function(c.g), function(c.b)};
}

Floats sum(const WideRgb& c) { return c.r + c.g + c.b; }

// It stays far from subnormal numbers, which are slow.
WideRgb fading(const WideRgb& depth) {
  return each(depth, [](Floats x) { return elementary::exp(-clamp(x, -30, 30)); });
}

// The root of albedo artanh(k) = k, roughly. Any value below one would leave the walk unbiased.
Floats decay_of(Floats absorbed) {
  const Floats a = min(absorbed, 0.5f);
  return min(sqrt(a * (3 - 2.4f * a)), kMostDecay);
}

// A guided turn has a density in proportion to 1 / (1 - decay cosine). This is its logarithmic
// range.
Floats range_of_turns(Floats decay) { return elementary::log((1 + decay) / (1 - decay)); }

}  // namespace

// This inverts van de Hulst's fit.
SubsurfaceMedium SubsurfaceMedium::that_reflects(const WideRgb& color,
                                                 const WideRgb& mean_free_path, Floats anisotropy) {
  const Floats g = clamp(anisotropy, -kMostAnisotropy, kMostAnisotropy);
  const auto absorbed = [&](Floats c) {
    const Floats b = 1.139f + 1.17f * c;
    const Floats s = 2 * (1 - c) / (b + sqrt(square(b) - 4 * 0.139f * (1 - c)));
    return saturate(square(s) * (1 - g) / (1 - g * square(s)));
  };
  return {WideRgb::gray(1) / mean_free_path, each(saturate(color), absorbed), g};
}

SubsurfaceMedium SubsurfaceMedium::at_step(Words step) const {
  SubsurfaceMedium medium = *this;
  if (const Mask similar = kAnisotropicSteps < step && !(anisotropy == 0); any(similar)) {
    const WideRgb white = WideRgb::gray(1);
    const WideRgb kept = white - (white - absorbed) * select(similar, anisotropy, 0);
    // The turn of the first such step still ends a flight through the true medium.
    medium = {extinction * kept, absorbed / kept,
              select(kAnisotropicSteps + 1 < step, 0, anisotropy)};
  }
  if (const Mask coarse = kFineSteps < step; any(coarse)) {
    const Words doublings = select(coarse, ((step - kFineSteps) >> kBitsOfStepsToDouble) + 1, 0);
    const Floats stride = float_of_bits((doublings + 127) << 23);
    medium.extinction = medium.extinction / stride;
    medium.absorbed = saturate(medium.absorbed * square(stride));
  }
  return medium;
}

[[gnu::flatten]] WalkStep::WalkStep(const SubsurfaceMedium& medium, const WideRgb& weight,
                                    const WideVec3& outward, Floats height, Mask turns)
    : medium_(medium),
      outward_(outward),
      turns_(turns),
      decay_(each(medium.absorbed, [](Floats a) { return max(decay_of(a), 0x1p-7f); })) {
  const WideRgb nearness = fading(medium.extinction * decay_ * max(-height, 0));
  // A guided turn does not follow the phase function.
  const Floats plain = select(medium.anisotropy == 0, Floats(kPlainShare), Floats(1));
  // A channel is followed the more often the more it reflects, which is about (1 - decay)^2.
  const WideRgb odds = each(decay_, [](Floats decay) { return square(1 - decay) + kLeastOdds; });
  const WideRgb followed = weight * odds * (1 / sum(odds));
  plain_ = followed * plain;
  guided_ = followed * nearness * (1 - plain);
  promise_ = sum(plain_ + guided_);
}

[[gnu::flatten]] WalkStep::Flight WalkStep::sample(const WideVec3& before,
                                                   const std::array<Floats, 4>& u) const {
  Floats extinction = medium_.extinction.r;
  Floats decay = 0;
  Floats left = u[2] * promise_;
  for (int channel = 0; channel < 3; ++channel) {
    const Mask drawn = left >= 0 && plain_[channel] > 0;
    extinction = select(drawn, medium_.extinction[channel], extinction);
    decay = select(drawn, select(left < plain_[channel], 0, decay_[channel]), decay);
    left = left - (plain_[channel] + guided_[channel]);
  }

  const Floats g = medium_.anisotropy;
  const Mask is_guided = decay > 0 && g == 0;
  const Floats x = 2 * u[1] - 1;
  // Henyey and Greenstein's inversion, multiplied out so that it holds where g is zero.
  const Floats by_phase =
      ((x + g) * (1 + g * x) + g * (1 - g * g) * (1 - x * x) / 2) / square(1 + g * x);
  const Floats by_guide =
      (1 - (1 + decay) * elementary::exp(-u[1] * range_of_turns(decay))) / max(decay, 0x1p-7f);
  const Floats cosine = clamp(select(is_guided, by_guide, by_phase), -1, 1);
  const Floats sine = safe_sqrt(1 - square(cosine));
  const elementary::SinCos<Floats> around = elementary::sin_cos_turns(u[3]);
  const WideVec3 turned = normalize(BasisOf<Floats>::around(select(g == 0, outward_, before))
                                        .to_world({sine * around.cos, sine * around.sin, cosine}));
  const WideVec3 direction = select(turns_, turned, before);
  const Floats stretched =
      extinction * (1 - select(is_guided, decay, 0) * dot(direction, outward_));
  return {direction, abs(elementary::log(1 - u[0])) / stretched};
}

[[gnu::flatten]] WideRgb WalkStep::weigh(const WideVec3& direction, Floats distance,
                                         Mask collides) const {
  const WideRgb white = WideRgb::gray(1);
  const WideRgb depth = medium_.extinction * distance;
  const WideRgb stretch = white - decay_ * dot(direction, outward_);
  const WideRgb ending = select(collides, medium_.extinction, white);
  const WideRgb as_light_does = ending * fading(depth);
  const WideRgb turning = decay_ * 2 / (each(decay_, range_of_turns) * stretch);
  const WideRgb as_guided = ending * fading(depth * stretch) * select(collides, stretch, white) *
                            select(turns_, turning, white);
  const Floats density = sum(plain_ * as_light_does + guided_ * as_guided) / promise_;
  return as_light_does * select(collides, white - medium_.absorbed, white) / density;
}

}  // namespace ferry
