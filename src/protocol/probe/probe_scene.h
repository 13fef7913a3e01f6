#pragma once

#include <map>

#include "bake/source.h"
#include "shading/shot.h"

namespace ferry {

// A tiny scene in which every material lobe, texture target, texel format, kind of light, camera
// and filter shows. A feature that is added to the kernel must be added here.
struct ProbeScene {
  ProbeScene();

  std::vector<Material> materials;  // Each is given to one stone, in a grid that fills the view.
  std::map<AssetKey, TexelImage> textures;
  std::map<AssetKey, TexelImage> masks;
  TexelImage sky;  // Every environment's image.
  std::vector<Shot> shots;

  // The floor, and the stones that are not instances.
  std::vector<Mesh> meshes() const;
  // The first stone is an instance of this prototype, with the transform below.
  Mesh prototype() const;
  static Transform prototype_to_world();
};

}  // namespace ferry
