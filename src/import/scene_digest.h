#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "bake/scene_sink.h"

namespace ferry {

// Hashes all that decides how the material looks, which leaves out its name.
uint64_t hash_material(const Material& material);

// Wraps a sink and hashes the geometry, materials and textures that pass through, in a way that
// does not depend on their order. Files with equal digests differ only in their shots.
class SceneDigest final : public SceneSink {
 public:
  enum class Mode {
    kPassEverything,
    kShotOnly,  // Only a shot's images reach the sink behind.
  };

  SceneDigest(SceneSink& behind, Mode mode) : behind_(behind), mode_(mode) {}

  uint64_t value() const { return sum_; }

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override;
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object, AssetKey nest) override;
  void add_texture(ImageSource source) override;
  void add_mask(ImageSource source) override;
  std::string add_shot_image(const TexelImage& image) override {
    return behind_.add_shot_image(image);
  }
  // The files of one scene have the same tables, and are read one at a time.
  void count_table(uint64_t bytes, const std::string& place) override {
    if (mode_ == Mode::kPassEverything) behind_.count_table(bytes, place);
  }
  uint64_t importer_memory() const override { return behind_.importer_memory(); }
  std::filesystem::path scratch() const override { return behind_.scratch(); }

 private:
  void add_image(const ImageSource& source);

  SceneSink& behind_;
  Mode mode_;
  std::atomic<uint64_t> sum_ = 0;
  std::mutex image_mutex_;  // Held while one is decoded, to bound memory.
  std::set<AssetKey> images_;
};

}  // namespace ferry
