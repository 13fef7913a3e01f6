#pragma once

#include "base/math/transform.h"
#include "import/gltf/accessor.h"

namespace ferry::gltf {

// The transforms of a node's EXT_mesh_gpu_instancing, read a run at a time.
class InstanceArray {
 public:
  InstanceArray(const Document& document, const Json& extension);

  uint32_t count() const { return count_; }
  // Into the node's space.
  std::vector<Transform> read(uint32_t first, uint32_t count) const;

 private:
  std::optional<Accessor> translations_;
  std::optional<Accessor> rotations_;
  std::optional<Accessor> scales_;
  uint32_t count_ = 0;
};

}  // namespace ferry::gltf
