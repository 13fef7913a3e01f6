#pragma once

#include <atomic>
#include <map>

#include "bake/bake_budget.h"
#include "bake/material_table.h"
#include "scene/blobs.h"
#include "scene/scene_part.h"

namespace ferry {

// Roughly the mean of its colour, and above zero.
float estimate_mean(const TexelImage& image);

// Bakes a scene's textures and masks. They stay undecoded until the importer has freed its memory.
class ImageBaker {
 public:
  // These two are safe from many threads.
  void add(ImageSource source, AssetKind kind);
  size_t size() const { return size_; }

  // Throws BadInput if the material names an image that was not added as that kind.
  void require_images_of(const BakedMaterial& material) const;
  // Counts only the images whose size is known.
  uint64_t least_baked_bytes() const;
  // Sorted.
  std::vector<AssetKey> keys() const;
  const ImageSource& source(AssetKey key) const { return images_.at(key).source; }
  AssetKind kind(AssetKey key) const { return images_.at(key).kind; }
  // For a message that says there is no room to.
  std::string baking(AssetKey key) const {
    return images_.at(key).source.name + ": baking this image";
  }

  // Decodes them in parallel, with room for baking them, and gives each one's place among `keys`.
  void load(std::span<const AssetKey> keys, BakeBudget& budget,
            const std::function<void(size_t, AssetKind, const TexelImage&)>& visit);
  // In the order of their keys. None can be loaded afterwards.
  std::vector<Asset> bake(BlobSink& blobs, BakeBudget& budget);
  // After loading: roughly the mean of a texture's colour, and above zero.
  float mean_of(AssetKey texture) const { return images_.at(texture).mean; }
  // Records the mean of a texture that another process decoded.
  void set_mean(AssetKey texture, float mean) { images_.at(texture).mean = mean; }

 private:
  struct Image {
    ImageSource source;
    AssetKind kind;
    float mean = 1;
  };

  std::mutex mutex_;
  std::map<AssetKey, Image> images_;
  std::atomic<size_t> size_ = 0;
};

}  // namespace ferry
