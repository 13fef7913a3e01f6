#pragma once

#include <map>

#include "bake/source.h"
#include "shading/shot.h"

namespace ferry {

// A tiny scene in which every material lobe, texture target, texel format, kind of instance
// and key of a shot shows. A feature that is added to the kernel must be added here.
struct ProbeScene {
  ProbeScene();

  std::vector<Material> materials;  // Each is given to one stone, in a grid that fills the view.
  std::map<AssetKey, TexelImage> textures;
  std::map<AssetKey, TexelImage> masks;
  TexelImage sky;  // Every environment's image, and the gobo.
  TexelImage ies_profile;
  std::vector<Shot> shots;

  // The floor, the stones that are not instances, and one more inside that of glass.
  std::vector<Mesh> meshes() const;
  // The first stones are instances: one of a whole prototype, and one of a cut one.
  static constexpr size_t kPrototypes = 2;
  Mesh prototype(size_t number) const;
  static Transform prototype_to_world(size_t number);
};

}  // namespace ferry
