#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <tuple>

#include "bake/scene_sink.h"
#include "base/units.h"
#include "support/temporary_folder.h"

namespace ferry::testing {

// Keeps all that an importer gives it, in an order that does not depend on threads.
class RecordingSink final : public SceneSink {
 public:
  struct PlacedMesh {
    Mesh mesh;
    Transform transform;
    AssetKey prototype = 0;

    Vec3d corner(size_t triangle, int index) const {
      return transform.point(to_double(mesh.positions.at(mesh.triangles.at(triangle)[index])));
    }
  };

  struct PlacedInstance {
    AssetKey prototype = 0;
    Transform to_world;
  };

  std::vector<PlacedMesh> meshes;  // By prototype, first index and content.
  std::multimap<uint64_t, PlacedInstance> instances;
  std::map<AssetKey, ImageSource> textures;
  std::map<AssetKey, ImageSource> masks;
  std::vector<TexelImage> shot_images;  // The name of each is "image N".
  uint64_t memory = 256 * kMegabyte;

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string&) override {
    const auto order = [](const PlacedMesh& placed) {
      return std::tuple(placed.prototype, placed.mesh.first_index,
                        instance_id(hash_bytes(bytes_of(placed.mesh.positions)), placed.transform));
    };
    PlacedMesh placed{std::move(mesh), transform, prototype};
    const std::lock_guard lock(mutex_);
    const auto after = std::ranges::upper_bound(meshes, order(placed), {}, order);
    meshes.insert(after, std::move(placed));
  }
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world, const std::string&,
                    std::string_view /*object*/, AssetKey) override {
    const std::lock_guard lock(mutex_);
    instances.emplace(id, PlacedInstance{prototype, to_world.start()});
  }
  void add_texture(ImageSource source) override {
    const std::lock_guard lock(mutex_);
    textures.emplace(source.key, source);
  }
  void add_mask(ImageSource source) override {
    const std::lock_guard lock(mutex_);
    masks.emplace(source.key, source);
  }
  std::string add_shot_image(const TexelImage& image) override {
    const std::lock_guard lock(mutex_);
    shot_images.push_back(image);
    return "image " + std::to_string(shot_images.size() - 1);
  }
  uint64_t importer_memory() const override { return memory; }
  std::filesystem::path scratch() const override { return scratch_.path(); }

 private:
  std::mutex mutex_;
  TemporaryFolder scratch_;
};

}  // namespace ferry::testing
