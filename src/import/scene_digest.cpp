#include "import/scene_digest.h"

#include "base/hash.h"

namespace ferry {
namespace {

template <PlainData T>
uint64_t hash_record(const T& record) {
  return hash_bytes(bytes_of(std::span(&record, 1)));
}

template <PlainData T>
uint64_t hash_records(const std::vector<T>& records) {
  return hash_bytes(bytes_of(records));
}

}  // namespace

// These hashes name prototypes, so what a scene does not use must not change them.
uint64_t hash_material(const Material& material) {
  const uint64_t hash = material.network.hash(
      hash_of(hash_record(material.parameters), hash_records(material.bindings)));
  if (material.maths.empty() && material.extras == SurfaceExtras{}) return hash;
  return hash_of(hash, hash_records(material.maths), hash_record(material.extras));
}

void SceneDigest::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                           const std::string& place) {
  const uint64_t hash =
      hash_of(mesh.first_index, prototype, hash_record(transform), hash_material(*mesh.material),
              hash_text(mesh.object), hash_records(mesh.positions), hash_records(mesh.normals),
              hash_records(mesh.uvs), hash_records(mesh.triangles));
  sum_ += mesh.second_uvs.empty() ? hash : hash_of(hash, hash_records(mesh.second_uvs));
  if (!mesh.strands.empty()) sum_ += hash_of(hash, mesh.strands.hash());
  for (uint64_t number = 0; const MeshKey& key : mesh.later_keys)
    sum_ += hash_of(hash, ++number, hash_records(key.positions), hash_records(key.normals));
  for (const Brick& brick : mesh.voxels.bricks) {
    sum_ += hash_of(hash, hash_bytes(bytes_of(std::span(&brick, 1))),
                    hash_bytes(bytes_of(std::span<const VolumeLook>(&mesh.voxels.look, 1))));
  }
  if (mode_ == Mode::kPassEverything)
    behind_.add_mesh(std::move(mesh), transform, prototype, place);
}

void SceneDigest::add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                               const std::string& place, std::string_view object, AssetKey nest) {
  sum_ += hash_of(id ^ nest, prototype, hash_record(to_world.start()));
  if (mode_ == Mode::kPassEverything)
    behind_.add_instance(id, prototype, to_world, place, object, nest);
}

void SceneDigest::add_texture(ImageSource source) {
  add_image(source);
  if (mode_ == Mode::kPassEverything) behind_.add_texture(std::move(source));
}

void SceneDigest::add_mask(ImageSource source) {
  add_image(source);
  if (mode_ == Mode::kPassEverything) behind_.add_mask(std::move(source));
}

// A key is only a name, and two files may give one name to different images.
void SceneDigest::add_image(const ImageSource& source) {
  const std::lock_guard lock(image_mutex_);
  if (!images_.insert(source.key).second) return;
  const TexelImage image = source.load();
  sum_ += hash_of(source.key, image.width, image.format, hash_records(image.texels));
}

}  // namespace ferry
