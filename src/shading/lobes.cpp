#include "shading/lobes.h"

namespace ferry {
namespace {

constexpr Vec3f kNormal = {0, 0, 1};

Vec3f other_side(Vec3f w) { return {w.x, w.y, -w.z}; }

// The facet that mirrors one direction into the other, and the cosine of either against it.
struct Halfway {
  Vec3f m;
  float cosine;

  Halfway(Vec3f wo, Vec3f wi)
      : m(normalize_or(wo + wi, kNormal)), cosine(clamp(dot(wo, m), 0.0f, 1.0f)) {}
};

}  // namespace

float DiffuseLobe::transmission_chance() const {
  return is_black(transmitted) ? 0 : average(transmitted) / importance();
}

BsdfValue DiffuseLobe::evaluate(Vec3f wi) const {
  const float lambert = std::abs(wi.z) * kInversePi;
  if (wi.z <= 0) return {transmitted * lambert, transmission_chance() * lambert};
  Rgb albedo = bare;
  if (specular) albedo *= specular->exit_profile(wi.z);
  if (coat) albedo += coated * coat->exit_profile(wi.z);
  return {albedo * lambert, (1 - transmission_chance()) * lambert};
}

std::optional<LobeSample> DiffuseLobe::sample(Vec2f u, float u_side) const {
  const Vec3f wi = sample_cosine_hemisphere(u);
  return LobeSample{u_side < transmission_chance() ? other_side(wi) : wi};
}

Rgb ReflectionLobe::reflectance(float cosine) const {
  Rgb sum;
  if (!is_black(dielectric)) sum += dielectric * fresnel_dielectric(cosine, eta);
  if (!is_black(metal)) sum += metal * metal_fresnel(cosine);
  return sum;
}

BsdfValue ReflectionLobe::evaluate(Vec3f wi) const {
  if (wi.z <= 0) return {};
  const Halfway half(facets.wo(), wi);
  const float pdf = facets.reflection_pdf(half.m);
  return {reflectance(half.cosine) * (pdf * facets.unshadowed(wi)), pdf};
}

std::optional<LobeSample> ReflectionLobe::sample(Vec2f u, float /*u_side*/) const {
  const Vec3f wo = facets.wo();
  if (facets.smooth()) return LobeSample{reflect(wo, kNormal), reflectance(wo.z)};
  const Vec3f wi = reflect(wo, facets.sample(u));
  if (wi.z <= 0) return std::nullopt;
  return LobeSample{wi};
}

float GlassLobe::reflectance(float cosine) const {
  return sheet ? fresnel_sheet(cosine, eta) : fresnel_dielectric(cosine, eta);
}

// Radiance is denser by eta^2 inside a solid, as refraction packs it into a narrower cone.
Rgb GlassLobe::transmitted_radiance() const {
  return tint * (sheet ? weight : weight / square(eta));
}

float GlassLobe::transmission_pdf(Vec3f wi) const {
  const Vec3f wo = facets.wo();
  if (sheet) {
    const Halfway half(wo, other_side(wi));
    return (1 - reflectance(half.cosine)) * facets.reflection_pdf(half.m);
  }
  const Vec3f sum = wo + wi * eta;
  const Vec3f m = normalize(sum.z < 0 ? -sum : sum);
  const float cos_o = dot(wo, m);
  const float cos_i = -dot(wi, m);
  if (!(cos_o > 0 && cos_i > 0)) return 0;
  return (1 - reflectance(cos_o)) * facets.pdf(m) * square(eta) * cos_i / length_squared(sum);
}

BsdfValue GlassLobe::evaluate(Vec3f wi) const {
  if (wi.z < 0) {
    const float pdf = transmission_pdf(wi);
    return {transmitted_radiance() * (pdf * facets.unshadowed(wi)), pdf};
  }
  const Halfway half(facets.wo(), wi);
  const float pdf = reflectance(half.cosine) * facets.reflection_pdf(half.m);
  return {Rgb::gray(weight * pdf * facets.unshadowed(wi)), pdf};
}

std::optional<LobeSample> GlassLobe::sample(Vec2f u, float u_side) const {
  const Vec3f wo = facets.wo();
  const Vec3f m = facets.smooth() ? kNormal : facets.sample(u);
  const Vec3f mirrored = reflect(wo, m);
  if (u_side < reflectance(max(dot(wo, m), 0.0f))) {
    if (mirrored.z <= 0) return std::nullopt;
    return LobeSample{mirrored, Rgb::gray(weight)};
  }
  const Vec3f wi = sheet ? other_side(mirrored) : normalize(refract(wo, m, eta));
  if (wi.z >= 0) return std::nullopt;
  return LobeSample{wi, transmitted_radiance()};
}

}  // namespace ferry
