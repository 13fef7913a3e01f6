#include "shading/layers.h"

namespace ferry {
namespace {

// A lobe that is black toward wo may still reflect from its tilted facets, so it keeps a chance.
constexpr float kLeastImportance = 0.01f;

// Glass this close to its surroundings bends nothing, however rough it is.
constexpr float kLeastIndexContrast = 2e-3f;
constexpr float kMostGlassIor = 16;
constexpr float kMostCoatAbsorption = 100;

// An opaque layer has no inside to look out from, so an index below one acts as its inverse, which
// reflects as much face on.
float layer_eta(float ior) {
  constexpr float kMost = DielectricAlbedo::kMostEta;
  return clamp(ior < 1 ? 1 / max(ior, 1 / kMost) : ior, 1.0f, kMost);
}

// Light that has entered the coat bounces between the base and the coat's underside until it
// escapes. Each round is the last one times a constant, so the sum is a geometric series.
class CoatInterior {
 public:
  CoatInterior(const SurfaceParameters& surface, float eta, float mean_reflected)
      : darkening_(saturate(surface.coat_darkening)) {
    // Diffuse light within the critical angle sees, by reciprocity, what light from outside does.
    const float within_critical = 1 / square(eta);
    float totally_reflected = 1 - within_critical;
    const float depth = clamp(surface.coat_absorption, 0.0f, kMostCoatAbsorption);
    if (depth > 0) {
      there_and_back_ = elementary::exp(-2 * depth / std::sqrt(1 - within_critical / 2));
      // Flatter rays travel farther. This is close to their mean transmittance, 2 E3(2 depth /
      // cos).
      const float cos_critical = std::sqrt(totally_reflected);
      totally_reflected *= cos_critical / (cos_critical + 4 * depth);
    }
    escapes_ = within_critical * (1 - mean_reflected);
    returns_ = totally_reflected + within_critical * mean_reflected * there_and_back_;
  }

  float there_and_back() const { return there_and_back_; }

  // The factor on a base of this albedo. Only the `spread` of its light that it scatters widely is
  // trapped; the rest leaves at the angle at which it came.
  Rgb darkening(Rgb albedo, float spread) const {
    const Rgb series = Rgb::gray(escapes_) / (Rgb::gray(1) - albedo * returns_);
    return mix(Rgb::gray(1), series, darkening_ * spread);
  }

 private:
  float darkening_;
  float there_and_back_ = 1;
  float escapes_;
  float returns_;
};

// Where reflection and transmission add up to more than all the light, they share it.
void add_transmission(DiffuseLobe& lobe, const SurfaceParameters& surface) {
  lobe.transmitted = saturate(surface.diffuse_transmission);
  for (int channel = 0; channel < 3; ++channel) {
    const float total = max(lobe.bare[channel] + lobe.transmitted[channel], 1.0f);
    lobe.bare[channel] /= total;
    lobe.transmitted[channel] /= total;
  }
}

// What reaches the layers under the coat and gets out again, for each kind of base.
struct UnderCoat {
  Rgb metal = Rgb::gray(1);
  float dielectric = 1;
};

UnderCoat add_coat(Layers& layers, const SurfaceParameters& surface, Vec3f wo, Rgb color) {
  const Rgb diffuse = layers.diffuse.bare;
  const float weight = saturate(surface.coat_weight);
  const float roughness = saturate(surface.coat_roughness);
  const float eta = layer_eta(surface.coat_ior);
  const Interface& top = layers.diffuse.coat.emplace(roughness, eta, 1.0f);
  const float reflected = top.reflected(wo.z);
  layers.coat = ReflectionLobe{.facets = {wo, square(roughness)},
                               .dielectric = Rgb::gray(weight),
                               .eta = eta,
                               .albedo = weight * max(reflected, kLeastImportance)};

  const CoatInterior interior(surface, eta, top.mean_reflected());
  const float bare = 1 - weight;
  const float coated = weight * (1 - reflected) * interior.there_and_back();
  layers.diffuse.bare = diffuse * bare;
  layers.diffuse.coated = diffuse * interior.darkening(diffuse, 1) * coated;
  layers.diffuse.transmitted *= bare + coated;
  return {Rgb::gray(bare) + interior.darkening(color, saturate(surface.roughness)) * coated,
          bare + coated};
}

// Returns the share of light that passes on to the diffuse base.
float add_dielectric(Layers& layers, const SurfaceParameters& surface, float weight) {
  ReflectionLobe& lobe = *layers.specular;
  const Rgb tint = saturate(surface.specular_color) * saturate(surface.specular_weight);
  lobe.eta = layer_eta(surface.ior);
  lobe.dielectric = tint * weight;
  const Interface& top =
      layers.diffuse.specular.emplace(saturate(surface.roughness), lobe.eta, max_component(tint));
  const float reflected = top.reflected(lobe.facets.wo().z);
  lobe.albedo += weight * max(reflected, kLeastImportance * max_component(tint));
  return 1 - reflected;
}

// Light that meets several facets is given back in the shape of the first bounce, tinted once more
// (Turquin 2019).
void add_metal(ReflectionLobe& lobe, const SurfaceParameters& surface, Rgb color, Rgb weight) {
  const float cosine = lobe.facets.wo().z;
  const float single =
      lobe.facets.smooth() ? 1 : mirror_albedo(cosine, saturate(surface.roughness));
  lobe.metal = weight * (Rgb::gray(1) + color * (1 / single - 1));
  lobe.metal_fresnel = MetalFresnel(color, saturate(surface.specular_color));
  lobe.albedo += average(weight) * max(average(lobe.metal_fresnel(cosine)), kLeastImportance);
}

GlassLobe make_glass(const SurfaceParameters& surface, Vec3f wo, bool from_outside, float weight) {
  const Rgb color = saturate(surface.base_color);
  const float roughness = saturate(surface.roughness);
  if (surface.thin_walled != 0) {
    const VisibleFacets facets(wo, square(roughness));
    const float single = facets.smooth() ? 1 : mirror_albedo(wo.z, roughness);
    return {facets, layer_eta(surface.ior), true, weight / single, color};
  }
  const float ior = clamp(surface.ior, 1 / kMostGlassIor, kMostGlassIor);
  const float eta = from_outside ? ior : 1 / ior;
  const VisibleFacets facets(wo, std::abs(ior - 1) < kLeastIndexContrast ? 0 : square(roughness));
  const float single = facets.smooth() ? 1 : glass_albedo(wo.z, roughness, eta);
  // Light crosses a solid's boundary twice.
  const Rgb tint = {std::sqrt(color.r), std::sqrt(color.g), std::sqrt(color.b)};
  return {facets, eta, false, weight / single, tint};
}

}  // namespace

Layers::Layers(const SurfaceParameters& surface, Vec3f wo, bool from_outside) {
  const Rgb color = saturate(surface.base_color);
  diffuse.bare = color;
  if (!is_black(surface.diffuse_transmission)) add_transmission(diffuse, surface);
  const UnderCoat under =
      surface.coat_weight > 0 ? add_coat(*this, surface, wo, color) : UnderCoat{};

  const float metalness = saturate(surface.metalness);
  const float transmission = saturate(surface.transmission_weight);
  float opaque = (1 - metalness) * (1 - transmission);
  const bool glossy = opaque > 0 && surface.specular_weight > 0;
  if (glossy || metalness > 0) {
    specular = ReflectionLobe{.facets = {wo, square(saturate(surface.roughness))}};
    if (metalness > 0) add_metal(*specular, surface, color, under.metal * metalness);
    if (glossy) opaque *= add_dielectric(*this, surface, under.dielectric * opaque);
  }
  if (metalness < 1 && transmission > 0) {
    glass =
        make_glass(surface, wo, from_outside, under.dielectric * (1 - metalness) * transmission);
  }
  diffuse.bare *= opaque;
  diffuse.coated *= opaque;
  diffuse.transmitted *= opaque;
}

}  // namespace ferry
