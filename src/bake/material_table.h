#pragma once

#include <tbb/concurrent_unordered_map.h>
#include <tbb/concurrent_vector.h>

#include <mutex>
#include <optional>

#include "bake/source.h"
#include "scene/scene_names.h"

namespace ferry {

// A material on one object, as regions store it.
struct BakedMaterial {
  // The source's own name is not used. Throws BadInput that starts with `where`.
  BakedMaterial(NameKey material, NameKey its_object, const Material& source, std::string where);

  NameKey name = 0;
  NameKey object = 0;
  SurfaceParameters parameters;
  std::vector<TextureBinding> bindings;  // Without the cut-out.
  std::optional<TextureBinding> cut_out;
  std::vector<TextureMath> maths;  // One for each of `bindings`, or none if all would be plain.
  SurfaceExtras extras;
  ShadingNetwork network;
  BlobId fingerprint;  // Of all the above.
  std::string place;   // Of a mesh that uses it, for messages.

  // With the cut-out last.
  std::vector<TextureBinding> all_bindings() const;
  bool needs_uvs(uint8_t uv_set) const;
  bool may_be_anisotropic() const;
  // Whether a region that has it must be extended.
  bool is_extended() const;
  // Appends its extras, and a math for each of `all_bindings`.
  void append_extension(std::vector<SurfaceExtras>& all_extras,
                        std::vector<TextureMath>& all_maths) const;
};

// A scene's distinct materials. Their numbers follow the order of arrival, so none may reach a
// blob.
class MaterialTable {
 public:
  struct Entry {
    uint32_t number;
    const BakedMaterial& material;
  };

  // These five, and looking up a number, are safe from many threads. Interning throws BadInput.
  Entry intern(const Material& material, std::string_view object, const std::string& place);
  Entry intern(BakedMaterial material);
  // The material for a mesh that is rounded about `origin`, and not about the zero of its
  // prototype.
  uint32_t about(Vec3d origin, uint32_t number);
  // Records the name of an object that no mesh is a part of.
  void note_object(std::string_view object);
  // Records the names of meshes that another process read.
  void note_names(const SceneNames& names);

  const BakedMaterial& operator[](uint32_t number) const { return materials_[number]; }
  const tbb::concurrent_vector<BakedMaterial>& all() const { return materials_; }
  const SceneNames& names() const { return names_; }

 private:
  std::mutex mutex_;
  tbb::concurrent_vector<BakedMaterial> materials_;
  tbb::concurrent_unordered_map<BlobId, Entry> entries_;  // By either form's fingerprint.
  SceneNames names_;
};

}  // namespace ferry
