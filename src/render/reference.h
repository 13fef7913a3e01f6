#pragma once

#include <functional>

#include "render/local_tracer.h"

namespace ferry {

struct ReferenceOptions {
  uint64_t memory = 0;   // For the frame, the image, and the regions and pages that are paged in.
  bool preload = false;  // Read all the geometry before the clock starts, if it fits.
  std::function<void(uint64_t paths_done)> on_progress;  // From any thread.
};

struct ReferenceResult {
  Image image;
  TraceCounts counts;
  double tracing_seconds = 0;
  double tracing_cpu_seconds = 0;
  double loading_cpu_seconds = 0;  // The part of that which brought regions and pages into memory.
};

// The image that a farm must equal: a plain loop over pixels and samples, on the threads of the
// calling TBB arena. It shares the stages with the workers, and none of their routing or queues.
ReferenceResult render_reference(const Frame& frame, const BlobSource& blobs,
                                 const ReferenceOptions& options);

}  // namespace ferry
