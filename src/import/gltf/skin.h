#pragma once

#include "bake/source.h"
#include "import/gltf/accessor.h"
#include "import/gltf/node_tree.h"

namespace ferry::gltf {

// A skin in the pose that its joints' nodes have in the file.
class Skin {
 public:
  // Up to four joints for each vertex, and their weights.
  struct Influences {
    Accessor joints;
    Accessor weights;
  };

  Skin(const Document& document, const Json& json, const NodeTree& nodes);

  // Posed vertices are relative to this point of the world, which keeps them precise.
  Vec3d origin() const { return origin_; }
  // What its first joint makes of the mesh's axes.
  const Matrix3d& axes() const { return joints_[0].linear; }

  // `ids` says which of their primitive's vertices the mesh holds.
  void pose(Mesh& mesh, ElementIds ids, std::span<const Influences> sets) const;

 private:
  Vec3d origin_;
  std::vector<Transform> joints_;  // From the mesh's space, through the bind pose.
};

}  // namespace ferry::gltf
