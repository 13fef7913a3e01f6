#pragma once

#include <map>
#include <mutex>

#include "bake/scene_sink.h"

namespace ferry {

// Adds up area times radiance over the emitters that a light table would list, and bakes nothing.
// It is exact unless an instance is stretched aslant its emitters.
class EmissionMeter final : public SceneSink {
 public:
  EmissionMeter(uint64_t importer_memory, std::filesystem::path scratch)
      : importer_memory_(importer_memory), scratch_(std::move(scratch)) {}

  // Call it once the importer has returned. It decodes the textures that glow, one at a time.
  double total() const;

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override;
  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object, AssetKey nest) override;
  void add_texture(ImageSource source) override;
  void add_mask(ImageSource) override {}
  std::string add_shot_image(const TexelImage&) override { return {}; }
  uint64_t importer_memory() const override { return importer_memory_; }
  std::filesystem::path scratch() const override { return scratch_; }

 private:
  // The terms come in any order, and the scene's shot must not depend on that. So only the leading
  // bits of each are kept, and those are added as integers.
  class Sum {
   public:
    void add(double term);
    double value() const;

   private:
    std::map<int, uint64_t> by_exponent_;
  };
  using ByAxis = std::array<Sum, 3>;

  const uint64_t importer_memory_;
  const std::filesystem::path scratch_;
  std::mutex mutex_;
  // By texture and prototype. Each triangle is shared among the axes that it faces.
  std::map<AssetKey, std::map<AssetKey, ByAxis>> glows_;
  // For each prototype, what its instances make of a unit of area that faces each axis.
  std::map<AssetKey, ByAxis> areas_;
  std::map<AssetKey, ImageSource> textures_;
};

}  // namespace ferry
