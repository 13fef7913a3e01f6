#pragma once

#include <map>

#include "bake/material_table.h"
#include "bake/memory_budget.h"
#include "scene/blobs.h"
#include "scene/scene_part.h"

namespace ferry {

// A scene's textures and masks. They wait undecoded until the importer has given up its memory.
class ImageBaker {
 public:
  // Safe from many threads.
  void add(ImageSource source, AssetKind kind);
  size_t size() const { return images_.size(); }

  // Throws BadInput if the material names an image that was not added as that kind.
  void require_images_of(const BakedMaterial& material) const;
  // In the order of their keys.
  std::vector<Asset> bake(BlobSink& blobs, MemoryBudget& budget);
  // After baking: roughly the mean of a texture's colour, and above zero.
  float mean_of(AssetKey texture) const { return images_.at(texture).mean; }

 private:
  struct Image {
    ImageSource source;
    AssetKind kind;
    float mean = 1;
  };

  std::mutex mutex_;
  std::map<AssetKey, Image> images_;
};

}  // namespace ferry
