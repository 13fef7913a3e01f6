#pragma once

#include "bake/bake_options.h"
#include "bake/scene_sink.h"
#include "scene/blobs.h"
#include "scene/scene_index.h"

namespace ferry {

// Bakes a scene of any size within a fixed memory, on the threads of the calling TBB arena. The
// blobs depend on the scene and the region size alone: not on memory, threads or order of arrival.
class Baker final : public SceneSink {
 public:
  // `scratch` is a folder that exists, on the disk that gets the blobs.
  Baker(const BakeOptions& options, BlobSink& blobs, std::filesystem::path scratch);
  ~Baker() override;

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override;
  bool defer(const MeshSource& source) override;
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object = {},
                    AssetKey nest = 0) override;
  void add_texture(ImageSource source) override;
  void add_mask(ImageSource source) override;
  std::string add_shot_image(const TexelImage& image) override;
  void count_table(uint64_t bytes, const std::string& place) override;
  uint64_t importer_memory() const override;
  std::filesystem::path scratch() const override;

  // Call it once, after the last addition, when the importer has given up its memory. Images and
  // deferred meshes are read now. If the disk has no room for them, it throws Failure before it
  // writes any. The result lacks only its shots.
  SceneDescription finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ferry
