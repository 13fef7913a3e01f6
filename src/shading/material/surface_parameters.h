#pragma once

#include <cstdint>

#include "base/math/rgb.h"

namespace ferry {

// Ferry's one material at one point, after textures. It is layered in the manner of OpenPBR:
//
//                      coat
//     metal | specular dielectric interface
//           | glass | diffuse | diffuse transmission          and emission
//
// Weights are in [0, 1]. Roughness is perceptual: the GGX alpha is its square, and zero is a
// mirror. The record is stored in blobs, so it has no padding.
struct SurfaceParameters {
  Rgb base_color = Rgb::gray(0.8f);  // Diffuse albedo, a metal's colour face on, a glass's tint.
  float metalness = 0;
  float roughness = 0.5f;
  float specular_weight = 0;          // Scales the opaque dielectric's reflection; 0 is Lambert.
  Rgb specular_color = Rgb::gray(1);  // Tints that reflection, and a metal's edge (F82).
  float ior = 1.5f;

  float transmission_weight = 0;  // The share of the dielectric that is glass.
  uint32_t thin_walled = 0;       // Glass is a sheet that does not bend rays, not a solid.
  Rgb diffuse_transmission;       // The albedo of light scattered out of the far side.

  float coat_weight = 0;
  float coat_roughness = 0;
  float coat_ior = 1.5f;
  float coat_darkening = 1;  // How far light trapped under the coat darkens the base, as it should.
  float coat_absorption = 0;  // The coat's optical depth, straight down.

  Rgb emission;  // Radiance, from the side that the geometric normal faces.
  uint32_t emits_both_sides = 0;

  float diffuse_weight = 1;  // Scales diffuse reflection, and so leaves metal and glass alone.
};

// How an anisotropy and a roughness give the two GGX alphas.
enum class AnisotropyModel : uint32_t {
  kOpenPbr,  // The lesser is 1 - anisotropy times the greater, and their mean square is kept.
  kGltf,     // The lesser is kept, and the greater goes toward one with the anisotropy's square.
};

// The part of the material that few surfaces use. It is kept apart so that the rest pay nothing for
// it, and its default values change no bit of a picture. It is stored in blobs, so it has no
// padding.
struct SurfaceExtras {
  Rgb sheen_color;  // Of fibres that stand on top of all the layers, as on velvet.
  float sheen_roughness = 0.5f;

  // From -1 to 1. Above zero the base is rougher along its tangent, and below zero across it.
  float anisotropy = 0;
  float coat_anisotropy = 0;
  // The tangent's angle in turns, from the direction in which u grows toward that in which v does.
  float anisotropy_rotation = 0;
  AnisotropyModel anisotropy_model = AnisotropyModel::kOpenPbr;

  Rgb coat_color = Rgb::gray(1);  // Multiplies the base wherever the coat covers it.

  float diffuse_roughness = 0;
  uint32_t classic_oren_nayar = 0;  // A rough diffuse surface loses light, as that model does.

  // The reflection over the diffuse base is Schlick's, from `specular_color` face on to white.
  uint32_t schlick_specular = 0;
  float metal_weight = 1;                   // Scales all that the metal reflects.
  float glass_specular_weight = 1;          // Scales what glass reflects. The rest goes through.
  Rgb glass_specular_color = Rgb::gray(1);  // Tints what it reflects from outside.

  uint32_t separate_colors = 0;  // The next two take the place of `base_color` in their layers.
  Rgb metal_color = Rgb::gray(1);
  Rgb glass_color = Rgb::gray(1);

  float fuzz_weight = 0;  // Of OpenPBR's fibres, which lie over the sheen too.
  Rgb fuzz_color = Rgb::gray(1);
  float fuzz_roughness = 0.5f;

  uint32_t hair = 0;  // A fibre, whose index is `ior`, takes the place of all the layers.
  // What it absorbs is the sum of what these three say.
  Rgb hair_color = Rgb::gray(1);          // Of a thick coat of it.
  Rgb hair_transmittance = Rgb::gray(1);  // Along one radius.
  float hair_melanin = 0;
  float hair_redness = 0.5f;  // The share of that which is pheomelanin.
  Rgb hair_eumelanin_color{0.657704f, 0.498077f, 0.254107f};
  Rgb hair_pheomelanin_color{0.829444f, 0.67032f, 0.349938f};
  float hair_roughness = 0.3f;  // Along it.
  float hair_radial_roughness = 0.3f;
  // How much wider than its reflection the light spreads that has crossed it once, and more often.
  float hair_tt_scale = 0.5f;
  float hair_trt_scale = 2;
  float hair_tt_radial_scale = 1;
  float hair_trt_radial_scale = 1;
  float hair_tilt = 2.0f / 360;  // Of its scales, in turns. It throws the reflection to the root.
  Rgb hair_r_tint = Rgb::gray(1);
  Rgb hair_tt_tint = Rgb::gray(1);
  Rgb hair_trt_tint = Rgb::gray(1);

  float subsurface_weight = 0;  // The share of the diffuse base that scatters under the surface.
  Rgb subsurface_color = Rgb::gray(0.8f);  // The albedo of a thick, flat piece.
  // The product of these two is each channel's mean free path.
  float subsurface_radius = 1;
  Rgb subsurface_radius_scale = Rgb::gray(1);
  float subsurface_anisotropy = 0;

  uint32_t is_strip = 0;  // Its triangles stand for a ribbon, which has no inside.

  float glass_priority = 0;  // Where solids of glass overlap, the highest fills the place.

  friend bool operator==(const SurfaceExtras&, const SurfaceExtras&) = default;
  bool is_anisotropic() const { return anisotropy != 0 || coat_anisotropy != 0; }
};

}  // namespace ferry
