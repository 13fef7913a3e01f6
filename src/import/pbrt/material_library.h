#pragma once

#include "import/pbrt/surface.h"
#include "import/pbrt/texture_library.h"

namespace ferry::pbrt {

// Turns Material and MakeNamedMaterial statements into Surfaces.
class MaterialLibrary {
 public:
  MaterialLibrary(const Context& context, Definitions& definitions, TextureLibrary& textures)
      : context_(context), definitions_(definitions), textures_(textures) {}

  Surface build(Statement& statement);
  const Surface& named(const std::string& name, const Place& place);

 private:
  bool build_exactly(Statement& statement, Surface& surface);
  void approximate(Statement& statement, Surface& surface);
  Surface mixture(Statement& statement);

  void add_conductor(Statement& statement, Surface& surface, const std::string& prefix,
                     float outer_ior);
  void add_subsurface(Statement& statement, Surface& surface);
  void add_coat(Statement& statement, Surface& surface, const std::string& prefix);
  Texture color(Statement& statement, std::string_view name, float fallback);
  // The roughness and the anisotropy.
  std::pair<Texture, Texture> facets(Statement& statement, const std::string& prefix);
  float ior(Statement& statement, const std::string& name, float fallback);

  const Context& context_;
  Definitions& definitions_;
  TextureLibrary& textures_;
  std::map<std::string, Surface> named_;
  int depth_ = 0;
};

}  // namespace ferry::pbrt
