#pragma once

#include "base/units.h"
#include "protocol/wire/ray_record.h"
#include "render/cache/training.h"
#include "worker/scene/loaded_scene.h"
#include "worker/textures/parked_hit.h"

namespace ferry::testing {

// A scene as a worker's tracers have it, with room for all of it.
class ServedScene {
 public:
  ServedScene(const BlobSource& blobs, std::shared_ptr<const SceneIndex> index)
      : blobs_(blobs),
        scene_(std::make_shared<LoadedScene>(std::move(index), blobs,
                                             std::make_shared<RegionPool>(kRoom), pages_)) {}

  LoadedJob job_of(const Shot& shot) const {
    const auto load = [this](const BlobId& id) { return blobs_.read(id); };
    const auto core = std::make_shared<const FrameCore>(scene_->index, shot, load);
    return {
        .scene = scene_,
        .frame = std::make_shared<Frame>(core, shot, train_small_light_cache(core, shot, blobs_))};
  }

  // Fetches the pages that the hit waits for, and returns its record.
  Bytes unpark(const ParkedHit& parked) {
    for (const TexelRead& read : parked.reads) {
      const BlobId& texture = scene_->index->assets()[read.asset].asset.blob;
      Bytes page(read.quad.page.bytes);
      blobs_.read_part(texture, read.quad.page.offset, page);
      pages_.insert(texture, read.quad.page.offset, page);
    }
    Bytes record;
    RayRecord::write(record, parked.path, parked.hit, {},
                     {.hit = parked.instance ? &*parked.instance : nullptr});
    return record;
  }

 private:
  static constexpr uint64_t kRoom = 64 * kMegabyte;

  const BlobSource& blobs_;
  PageCache pages_{kRoom};
  const std::shared_ptr<LoadedScene> scene_;
};

}  // namespace ferry::testing
