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

// Each of these binds every member of its record, so that a new one stops the build.

uint64_t hash_voxels(const Voxels& voxels) {
  const auto& [look, bricks] = voxels;
  return bricks.empty() ? 0 : hash_of(hash_record(look), hash_records(bricks));
}

// No sink reads `primvars`, and `is_animated` only decides how the blobs are cut.
uint64_t hash_mesh(const Mesh& mesh) {
  const auto& [id, first_index, material, positions, normals, uvs, triangles, object, second_uvs,
               strands, later_keys, voxels, primvars, is_animated, drift] = mesh;
  uint64_t hash = hash_of(id, first_index, hash_material(*material), hash_text(material->name),
                          hash_records(positions), hash_records(normals), hash_records(uvs),
                          hash_records(triangles), hash_text(object), hash_records(second_uvs),
                          strands.hash(), hash_voxels(voxels));
  for (const auto& [later_positions, later_normals] : later_keys)
    hash = hash_of(hash, hash_records(later_positions), hash_records(later_normals));
  return drift ? hash_of(hash, hash_record(*drift)) : hash;
}

}  // namespace

// These hashes name prototypes, so what a scene does not use must not change them.
uint64_t hash_material(const Material& material) {
  const auto& [name, parameters, bindings, maths, extras, network] = material;
  const uint64_t hash = network.hash(hash_of(hash_record(parameters), hash_records(bindings)));
  if (maths.empty() && extras == SurfaceExtras{}) return hash;
  size_t size = offsetof(SurfaceExtras, is_strip);
  if (extras.is_strip != 0) size = offsetof(SurfaceExtras, glass_priority);
  if (extras.glass_priority != 0) size = sizeof(extras);
  return hash_of(hash, hash_records(maths),
                 hash_bytes(bytes_of(std::span(&extras, 1)).first(size)));
}

void SceneDigest::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                           const std::string& place) {
  sum_ += hash_of(hash_mesh(mesh), hash_record(transform), prototype);
  if (mode_ == Mode::kPassEverything)
    behind_.add_mesh(std::move(mesh), transform, prototype, place);
}

void SceneDigest::add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                               const std::string& place, std::string_view object, AssetKey nest) {
  sum_ += hash_of(id, nest, instance_id(prototype, to_world, object));
  if (to_world.drifts()) sum_ += hash_of(id, hash_record(to_world.rate_at_start()));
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
