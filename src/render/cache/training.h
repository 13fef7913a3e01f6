#pragma once

#include "render/cache/light_cache.h"

namespace ferry {

// Adds the one sample of a tile of the training to its sums. Any thread may call it.
using TrainingTracer = std::function<void(TileSums&)>;

// Trains a light cache in one process, on the threads of the calling TBB arena, and returns the
// bytes of its table. If the cells' sums need more than `memory`, it traces the training again for
// those that had no room.
Bytes train_light_cache(const Shot& training, uint64_t memory, const TrainingTracer& trace);
// The same on the calling thread, for a training so small that it can be one tile.
Bytes train_small_light_cache(const Shot& training, const TrainingTracer& trace);

}  // namespace ferry
