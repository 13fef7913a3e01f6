#pragma once

#include "import/texture.h"
#include "import/udim_sink.h"

namespace ferry::pbrt {

using NamedInputs = std::map<std::string_view, Texture>;  // By the names of SurfaceExtras.

// Ferry's material, while its inputs are still Textures that can be mixed.
struct Surface {
  std::string name;
  Texture base_color = Texture::constant(0.5f);
  Texture metalness;
  Texture roughness;
  Texture specular_weight;
  Texture specular_color = Texture::constant(1);
  Texture transmission_weight;
  Texture diffuse_transmission;
  Texture coat_weight;
  Texture coat_roughness;
  Texture anisotropy;  // These two are from -1 to 1.
  Texture coat_anisotropy;
  Texture subsurface_weight;
  Texture subsurface_color;
  Texture mean_free_path;
  float subsurface_anisotropy = 0;
  float ior = 1.5f;
  float coat_ior = 1.5f;
  float coat_absorption = 0;
  bool thin_walled = false;
  NamedInputs hair;  // Empty unless it is hair.

  Texture normal;
  Texture bump;
  Texture coverage = Texture::constant(1);
  Texture emission;
  bool emits_both_sides = false;

  // Whether all that it does is to reflect one colour diffusely.
  bool is_plain() const;
  bool is_anisotropic() const;
  // Gives the sink the images that the material names.
  std::shared_ptr<const Material> to_material(UdimSink& sink) const;
};

// Input by input. What cannot be mixed comes from the one that has the greater share.
Surface blend(const Surface& a, const Surface& b, const Texture& amount);

// Whether `blend` gives what it would to choose one of the two at random, as pbrt does.
bool blends_exactly(const Surface& a, const Surface& b, const Texture& amount);

// A metal of that complex index of refraction.
void make_conductor(Surface& surface, const Texture& eta, const Texture& k);

}  // namespace ferry::pbrt
