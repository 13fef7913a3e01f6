#pragma once

#include <map>

#include "render/local_tracer.h"

namespace ferry::simulator {

// What each tile of a frame must be at each count, from the reference's own tracer. A tile is
// traced only as far as it is asked for.
class ReferenceFilm {
 public:
  ReferenceFilm(std::shared_ptr<const SceneIndex> scene, const BlobSource& blobs, const Shot& shot,
                const BlobSource& images);

  const TileSums& at(uint32_t tile, uint32_t samples);
  // How many rays the whole frame takes, with its training.
  uint64_t rays();
  // The blob that a farm must make, or null if the shot has no light cache.
  const std::shared_ptr<const Bytes>& light_cache() const { return light_cache_; }
  bool ends_paths_in_its_cache() const { return frame_.light_cache != nullptr; }

 private:
  std::shared_ptr<const Bytes> train(const Frame& training, const BlobSource& blobs);

  RegionCache regions_;
  PageCache pages_;
  uint64_t training_rays_ = 0;
  const std::shared_ptr<const Bytes> light_cache_;
  const Frame frame_;
  LocalTracer tracer_;
  std::optional<uint64_t> rays_;
  std::map<uint32_t, std::map<uint32_t, TileSums>> tiles_;  // Each by its count.
};

}  // namespace ferry::simulator
