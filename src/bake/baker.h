#pragma once

#include "bake/scene_sink.h"
#include "base/units.h"
#include "scene/blobs.h"
#include "scene/scene_index.h"

namespace ferry {

struct BakeOptions {
  uint64_t memory = 2 * kGigabyte;  // For the whole process, the importer included.
  uint64_t region_size = 0;         // Zero: default_region_size of the scene's geometry.
};

// Bakes a scene of any size within a fixed memory, on the threads of the calling TBB arena. The
// blobs depend on the scene and the region size alone: not on memory, threads or order of arrival.
class Baker final : public SceneSink {
 public:
  Baker(const BakeOptions& options, BlobSink& blobs, std::filesystem::path scratch);

  // Call it once, after the last addition. The result lacks only its shots.
  SceneDescription finish();
};

}  // namespace ferry
