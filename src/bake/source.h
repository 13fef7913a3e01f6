#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bake/strands.h"
#include "bake/voxels.h"
#include "base/hash.h"
#include "base/math/transform.h"
#include "base/system/stamp.h"
#include "base/texel_image.h"
#include "geometry/course.h"
#include "scene/region_network.h"
#include "shading/material/surface_parameters.h"
#include "shading/material/texture_binding.h"

// A scene before it is baked, as importers and the generator describe it.
namespace ferry {

struct ShadingNetwork {
  bool empty() const { return !program && !cut_out; }
  // Those of `program`, with the inputs of both.
  ProgramFacts facts() const {
    ProgramFacts all = program ? program->facts() : ProgramFacts{};
    if (cut_out) all.inputs |= cut_out->facts().inputs;
    return all;
  }
  // An empty one leaves the seed as it is.
  uint64_t hash(uint64_t seed) const {
    if (empty()) return seed;
    return hash_of(hash_bytes(bytes_of(std::span(&space, 1)), seed), program ? program->hash() : 0,
                   cut_out ? cut_out->hash() : 0);
  }

  // It runs at each hit, after the material's textures, and may set any parameter.
  std::shared_ptr<const Program> program;
  std::shared_ptr<const Program> cut_out;  // As in RegionNetwork.
  ObjectSpace space;
};

struct Material {
  std::string name;
  SurfaceParameters parameters;
  std::vector<TextureBinding> bindings;  // They apply in order, and several may have one target.
  // One for each binding, or none. Emission and the cut-out may each have only one binding, and no
  // math, because the light table and the hit test read them too.
  std::vector<TextureMath> maths;
  SurfaceExtras extras;
  ShadingNetwork network;  // Its images have the target kNetwork, and follow all other textures.

  static constexpr size_t kMaxBindings = 32;  // Besides the network's.
};

// A mesh's vertices at a later key (geometry/motion.h). It has as many of each as the mesh.
struct MeshKey {
  std::vector<Vec3f> positions;
  std::vector<Vec3f> normals;
};

// A mesh, or a run of the triangles of one that is too big to hold at once.
struct Mesh {
  // Unique among the meshes of the world, or of its prototype. With zero, as from an importer, each
  // triangle is named by its own content, so that no edit renames another.
  uint64_t id = 0;
  uint32_t first_index = 0;  // Of triangles[0] within the whole mesh.
  std::shared_ptr<const Material> material;
  std::vector<Vec3f> positions;
  std::vector<Vec3f> normals;  // One for each position, of any length; or none, for flat shading.
  std::vector<Vec2f> uvs;      // One for each position, or none.
  std::vector<std::array<uint32_t, 3>> triangles;  // Counter-clockwise from outside.
  std::string object;  // What it is a part of. If empty, that is named after the material.
  std::vector<Vec2f> second_uvs;    // One for each position, or none.
  Strands strands;                  // They are always named by their content.
  std::vector<MeshKey> later_keys;  // None unless its triangles deform.
  Voxels voxels;                    // They too are named by their content.
  // More numbers for each position or point of a strand, in pairs. No sink reads them: see
  // import/primvar_tables.h.
  std::vector<std::vector<Vec2f>> primvars;
  bool is_animated = false;  // It may differ in another frame, so it is no part of the set (set.h).
  // It is set if the frame is sharp, and motion serves only its vectors. The mesh is then baked and
  // named as a still one is, and goes straight on at the pace of its first span. This is the rate
  // of the transform that it comes with (Course::rate_at_start).
  std::optional<Transform> drift;
};

// Of all that an instance is, so that no edit renames another. One that drifts is named as it is
// when it stands still.
inline uint64_t instance_id(AssetKey prototype, const Course& to_world,
                            std::string_view object = {}) {
  static_assert(sizeof(Transform) == 12 * sizeof(double));
  const ByteView bytes = to_world.moves() && !to_world.drifts()
                             ? bytes_of(to_world.legs())
                             : bytes_of(std::span(&to_world.start(), 1));
  return hash_bytes(bytes, prototype ^ hash_text(object)) | 1;
}

// Makes an image's texels. If it has a stamp, a push does not call it again while its files are
// unchanged. A plain function converts to a loader without a stamp, so wrapping a loader drops a
// stamp that would no longer be true.
class ImageLoader {
 public:
  ImageLoader() = default;
  template <std::invocable Load>
  ImageLoader(Load load, Stamp stamp = {})  // NOLINT(google-explicit-constructor)
      : load_(std::move(load)), stamp_(stamp) {}

  TexelImage operator()() const { return load_(); }
  // It covers all that the texels depend on, but for what the image's key covers.
  const Stamp& stamp() const { return stamp_; }

 private:
  std::function<TexelImage()> load_;
  Stamp stamp_;
};

// An image that is decoded only when its turn comes, perhaps on another thread.
struct ImageSource {
  uint64_t most_texels() const { return texels != 0 ? texels : memory / sizeof(uint32_t); }

  AssetKey key = 0;
  std::string name;     // For messages.
  uint64_t memory = 0;  // About how much `load` needs at its peak.
  ImageLoader load;
  uint64_t texels = 0;  // If known. Else the image is taken to be as big as `memory` allows.
};

class SceneSink;

// The meshes of one file, or of some of a stage's prims, which a sink may read later, or never if
// it knows them by their stamp.
struct MeshSource {
  Stamp stamp;         // It covers all that `pour` gives, but for the materials and the placing.
  uint64_t bytes = 0;  // Of the file, for sharing out the work.
  std::vector<std::shared_ptr<const Material>> materials;
  // A mesh's own origin changes the translation with which it comes, so only reading it tells where
  // it is. Unless the sink has a `cache`, all of them come with one translation.
  Transform transform;
  AssetKey prototype = 0;
  std::string place;  // For messages.
  // Calls `add_mesh` with the above, the same each time, and nothing else. No mesh drifts. It
  // may outlive the importer, and may be called many times, on any thread.
  std::function<void(SceneSink&)> pour;
  // The rest are only for a sink that has a `cache`.
  bool is_animated = false;  // As every one of its meshes is.
  uint64_t memory = 0;       // The least that `pour` needs.
  // The sink calls it before each `pour`, and for all the sources of one pass before it pours any.
  std::function<void()> announce = [] {};
};

}  // namespace ferry
