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
  BakedMaterial(NameId material, NameId its_object, const SurfaceParameters& surface,
                std::span<const TextureBinding> all, std::string where);

  NameId name = 0;
  NameId object = 0;
  SurfaceParameters parameters;
  std::vector<TextureBinding> bindings;  // Without the cut-out.
  std::optional<TextureBinding> cut_out;
  BlobId fingerprint;  // Of all the above.
  std::string place;   // Of a mesh that uses it, for messages.

  // With the cut-out last.
  std::vector<TextureBinding> all_bindings() const;
  bool needs_uvs() const { return !bindings.empty() || (cut_out && cut_out->texture != 0); }
};

// A scene's distinct materials. Their numbers follow the order of arrival, so none may reach a
// blob.
class MaterialTable {
 public:
  struct Entry {
    uint32_t number;
    const BakedMaterial& material;
  };

  // These four, and looking up a number, are safe from many threads. Interning throws BadInput.
  Entry intern(const Material& material, std::string_view object, const std::string& place);
  Entry intern(BakedMaterial material);
  // For one that no mesh is a part of.
  void note_object(std::string_view object);
  // For meshes that were read elsewhere.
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
