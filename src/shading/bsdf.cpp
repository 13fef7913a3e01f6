#include "shading/bsdf.h"

namespace ferry {
namespace {

// Keeps every quotient finite when the viewer lies in the surface.
constexpr float kLeastCosine = 1e-5f;
// Below this total a surface is black, and its lobes' chances would overflow.
constexpr float kLeastTotal = 1e-20f;

}  // namespace

template <typename Visit>
void Bsdf::for_each_lobe(Visit visit) const {
  const auto if_lit = [&](const auto& lobe) {
    const float importance = lobe.importance();
    if (importance > 0) visit(lobe, importance * per_importance_);
  };
  if_lit(layers_->diffuse);
  if (layers_->specular) if_lit(*layers_->specular);
  if (layers_->glass) if_lit(*layers_->glass);
  if (layers_->coat) if_lit(*layers_->coat);
}

void Bsdf::add_layers(const SurfaceParameters& surface, Vec3f wo, bool from_outside) {
  layers_.emplace(surface, Vec3f{wo.x, wo.y, clamp(wo.z, kLeastCosine, 1.0f)}, from_outside);
  spreads_through_ =
      !is_black(layers_->diffuse.transmitted) || (layers_->glass && layers_->glass->alpha() > 0);
  float total = 0;
  for_each_lobe([&](const auto& lobe, float importance) {
    total += importance;
    spreads_ = spreads_ || lobe.alpha() > 0;
  });
  per_importance_ = 1 / max(total, kLeastTotal);
}

BsdfValue Bsdf::evaluate_layers(Vec3f wi) const {
  BsdfValue sum;
  for_each_lobe([&](const auto& lobe, float chance) {
    if (lobe.alpha() == 0) return;
    const BsdfValue term = lobe.evaluate(wi);
    sum.value += term.value;
    sum.pdf += chance * term.pdf;
  });
  return sum;
}

std::optional<BsdfSample> Bsdf::sample_layers(Vec2f u_direction, float u_lobe) const {
  std::optional<LobeSample> chosen;
  float chosen_chance = 0;
  float alpha = 0;
  for_each_lobe([&](const auto& lobe, float chance) {
    if (u_lobe >= 0 && u_lobe < chance) {
      chosen = lobe.sample(u_direction, min(u_lobe / chance, kOneMinusEpsilon));
      chosen_chance = chance;
      alpha = lobe.alpha();
    }
    u_lobe -= chance;
  });
  if (!chosen) return std::nullopt;

  // Any lobe that spreads could have drawn this direction, so they weigh it together.
  const BsdfValue all =
      alpha > 0 ? evaluate_layers(chosen->wi) : BsdfValue{chosen->delta_weight, chosen_chance};
  const Rgb weight = all.value / all.pdf;
  if (!is_finite(weight) || is_black(weight)) return std::nullopt;
  return BsdfSample{chosen->wi, weight, alpha > 0 ? all.pdf : 0, alpha};
}

Rgb albedo(const SurfaceParameters& surface) {
  const float diffuse =
      (1 - saturate(surface.metalness)) * (1 - saturate(surface.transmission_weight));
  return saturate(saturate(surface.base_color) + saturate(surface.diffuse_transmission) * diffuse);
}

}  // namespace ferry
