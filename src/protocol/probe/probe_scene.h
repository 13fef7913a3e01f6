#pragma once

#include <map>

#include "bake/source.h"
#include "shading/shot/shot.h"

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
  // It is also rendered as a wide scene, in which it stands here and the shots' zero is at kFar.
  static constexpr Vec3d kFar{500'000.3, 4'000'000.1, -70'000.7};
  Vec3d far_place = kFar;
  double spin = 130;  // In degrees, of the instances that move.

  // The floor, the stones that are not instances, and one more inside that of glass.
  std::vector<Mesh> meshes() const;
  // A triangle whose corners are floats near kFar.
  static Mesh far_mesh();
  // The first stones are instances: one of a whole prototype, and one of a cut one.
  static constexpr size_t kPrototypes = 2;
  Mesh prototype(size_t number) const;
  // It lies within the first, in its prototype, and bounds none of its walks.
  Mesh lining() const;
  static Transform prototype_to_world(size_t number);
};

}  // namespace ferry
