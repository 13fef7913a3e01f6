#pragma once

#include "render/cache/light_cache.h"

namespace ferry {

class BlobSource;
struct FrameCore;

// Adds the one sample of a tile of the training to its sums. Any thread may call it.
using TrainingTracer = std::function<void(TileSums&)>;

// Trains a light cache in one process, on the threads of the calling TBB arena, and returns the
// bytes of its table. If the cells' sums need more than `memory`, it traces the training again for
// those that had no room.
Bytes train_light_cache(const Shot& training, uint64_t memory, const TrainingTracer& trace);

// Traces a shot's training as one tile, on the calling thread, and so is only for a small one.
// Returns null if the shot uses no cache.
std::shared_ptr<const Bytes> train_small_light_cache(const std::shared_ptr<const FrameCore>& core,
                                                     const Shot& shot, const BlobSource& blobs);

}  // namespace ferry
