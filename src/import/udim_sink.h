#pragma once

#include <shared_mutex>

#include "bake/scene_sink.h"
#include "import/udim.h"

namespace ferry {

// Stands in front of a sink, and turns UDIM sets into ordinary textures: each triangle gets a
// material that names only the tiles under it, and one that lies over several is cut along their
// borders. So nothing after the importers knows of sets, and a region needs only its own tiles.
class UdimSink final : public SceneSink {
 public:
  using Tiles = std::map<UdimNumber, AssetKey>;

  explicit UdimSink(SceneSink& behind) : behind_(behind) {}

  // In meshes added from now on, the image `set` shows only where none of `tiles` does. All of them
  // are added as any other texture or mask.
  void add_set(AssetKey set, Tiles tiles);

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override;
  bool defer(const MeshSource& source) override;
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object = {},
                    AssetKey nest = 0) override {
    behind_.add_instance(id, prototype, to_world, place, object, nest);
  }
  void add_texture(ImageSource source) override { behind_.add_texture(std::move(source)); }
  void add_mask(ImageSource source) override { behind_.add_mask(std::move(source)); }
  std::string add_shot_image(const TexelImage& image) override {
    return behind_.add_shot_image(image);
  }
  void count_table(uint64_t bytes, const std::string& place) override {
    behind_.count_table(bytes, place);
  }
  uint64_t importer_memory() const override { return behind_.importer_memory(); }
  std::filesystem::path scratch() const override { return behind_.scratch(); }

 private:
  // For each binding, or null if it is of an ordinary image.
  std::vector<const Tiles*> sets_of(const Material& material);

  SceneSink& behind_;
  std::shared_mutex mutex_;
  std::map<AssetKey, Tiles> sets_;
};

}  // namespace ferry
