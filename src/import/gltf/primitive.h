#pragma once

#include "import/gltf/material.h"
#include "import/gltf/primitive_source.h"
#include "import/gltf/skin.h"

namespace ferry::gltf {

// How a node bends its mesh.
struct Pose {
  std::vector<double> morph_weights;
  std::shared_ptr<const Skin> skin;  // Null if there is none.
  double size = 1;                   // As `import_material` takes it.
};

// The triangles of one primitive, read a run at a time. Memory depends on the length of the run
// alone, however the indices jump about. Any thread may read.
class Primitive {
 public:
  // Throws BadInput for points and lines.
  Primitive(const PrimitiveSource& source, const ImportedMaterial& material, const Pose& pose,
            Warnings& warnings);

  uint32_t triangle_count() const;
  const std::string& place() const { return json_.place(); }
  const std::shared_ptr<const Material>& material() const { return material_; }
  // If it is not, its triangles depend only on the document's files, and not on the frame.
  bool is_posed() const { return skin_ || !morph_targets_.empty(); }

  // Triangles [first, first + count), and only the vertices that they use. The id is left zero.
  Mesh read(uint32_t first, uint32_t count) const;

 private:
  enum class Topology { kList, kStrip, kFan };

  using UvSets = std::array<std::optional<Accessor>, 2>;

  struct MorphTarget {
    float weight;
    std::optional<Accessor> positions;
    std::optional<Accessor> normals;
    UvSets uvs;
  };

  static Topology topology_of(const Json& primitive);
  uint32_t index_count() const { return indices_ ? indices_->count() : positions_.count(); }
  std::optional<Accessor> attribute(const PrimitiveSource& source, const Json& reference,
                                    std::initializer_list<std::string_view> types) const;
  void find_colors(const PrimitiveSource& source, const ImportedMaterial& material,
                   Warnings& warnings);
  void find_influences(const PrimitiveSource& source);
  std::vector<uint32_t> read_indices(uint32_t first, uint32_t count) const;
  std::vector<uint32_t> read_corners(uint32_t first, uint32_t count) const;

  Json json_;
  Topology topology_;
  std::shared_ptr<const Material> material_;
  Accessor positions_;
  std::optional<Accessor> indices_;
  std::optional<Accessor> normals_;
  UvSets uvs_;
  std::optional<Accessor> colors_;
  std::vector<MorphTarget> morph_targets_;
  std::shared_ptr<const Skin> skin_;
  std::vector<Skin::Influences> influences_;
};

// Whether it has any but opaque white, which exporters often add to every mesh.
bool has_vertex_colors(const PrimitiveSource& source);

}  // namespace ferry::gltf
