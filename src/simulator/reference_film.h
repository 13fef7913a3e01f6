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
  // How many rays the whole frame takes.
  uint64_t rays();

 private:
  const Frame frame_;
  RegionCache regions_;
  PageCache pages_;
  LocalTracer tracer_;
  std::optional<uint64_t> rays_;
  std::map<uint32_t, std::map<uint32_t, TileSums>> tiles_;  // Each by its count.
};

}  // namespace ferry::simulator
