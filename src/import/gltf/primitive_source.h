#pragma once

#include "import/gltf/accessor.h"

namespace draco {
class Mesh;
}

namespace ferry::gltf {

// Opens a primitive's accessors. If the primitive has KHR_draco_mesh_compression and no
// uncompressed copy, the Draco library decodes it, and it is in memory while this lasts. The
// accessors are not, and may outlive this.
class PrimitiveSource {
 public:
  PrimitiveSource(const Document& document, const Json& primitive);
  ~PrimitiveSource();

  const Json& json() const { return primitive_; }
  // The indices of such a primitive are a list of triangles, whatever its mode.
  bool is_compressed() const { return mesh_ != nullptr; }

  std::optional<Accessor> indices() const;
  // As the constructor of Accessor.
  Accessor accessor(const Json& reference, std::initializer_list<std::string_view> types) const;

 private:
  void decode(const Json& positions);

  const Document& document_;
  const Json primitive_;
  const Json extension_;
  std::unique_ptr<draco::Mesh> mesh_;
  std::map<uint64_t, std::string> compressed_;  // Attributes' names, by their accessors' indices.
};

}  // namespace ferry::gltf
