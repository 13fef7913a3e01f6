#pragma once

#include <tbb/task_arena.h>

#include <functional>

#include "render/local_tracer.h"

namespace ferry {

struct ReferenceOptions {
  uint64_t memory = 0;  // For the frame, the image, and the regions and pages that are paged in.
  // This keeps the disk out of the time of tracing, and is for benchmarks (bench/README.md). It is
  // off because it also reads regions that no ray visits.
  bool preload = false;  // Read all the geometry before the clock starts, if it fits.
  // A top makes whole frames 1.2 to 1.3 times as fast. It is off here so that `ferry verify` finds
  // its hits by another way than the farm. Turn it on for whole frames, as `ferry render` does. See
  // journal/one-tree.md.
  Merging merging = Merging::kOff;
  uint64_t spare_a_pixel = 0;      // The part of `memory` that the caller needs to write an image.
  bool spares_for_an_exr = false;  // And what writing it as an EXR file takes.
};

struct ReferenceResult {
  Image image;
  TraceCounts counts;
  double tracing_seconds = 0;
  double tracing_cpu_seconds = 0;
  double loading_cpu_seconds = 0;  // The part of that which brought regions and pages into memory.
};

struct TrainedCache {
  std::shared_ptr<const Bytes> table;
  TraceCounts counts;
};

// Makes the images that a farm must equal: a plain loop over pixels and samples, on the threads of
// the calling TBB arena. It shares the stages with the workers, and none of their routing or
// queues. What it reads of its scene stays for the next frame.
class Reference {
 public:
  Reference(const BlobSource& blobs, ReferenceOptions options) : blobs_(blobs), options_(options) {}

  // How many of the threads that were at hand at its making may trace within `memory`.
  int affordable_threads(uint64_t memory) const;
  // Throws BadInput, with a figure that is enough, if the frame's image does not fit beside what is
  // resident, or what the caller needs before or after the tracing. It allocates nothing.
  // `loading_peak` is the whole process's, and `finishing` comes on top of the image.
  void require_room_for(const Shot& shot, uint64_t loading_peak, uint64_t finishing);
  // Forgets what it has read of the scene, if the process could not otherwise take that much more.
  // Returns how much it may now take.
  uint64_t leave_room(uint64_t bytes);

  // Called from any thread, as each tile is finished. It may read only that part of the image.
  using OnTile = std::function<void(const Image&, const PixelRect& tile, uint64_t paths_done)>;

  // Traces the frame of a `training_shot`, and returns the table of its light cache. `on_progress`
  // gets the share that is done, from any thread.
  TrainedCache train(const Frame& training, const std::function<void(double)>& on_progress = {});
  // If the shot has a deep image and `deep_exr` is not empty, it also writes that file, since the
  // image is too large to return.
  ReferenceResult render(const Frame& frame, const OnTile& on_tile = {},
                         const std::string& deep_exr = {});
  // One image for each rectangle, with any deep channels. The work is cut finely, so that a few
  // small crops can occupy many threads while they wait for a slow BlobSource. `on_progress` gets
  // the share that is done.
  std::vector<Image> render_crops(const Frame& frame, std::span<const PixelRect> crops,
                                  const std::function<void(double)>& on_progress);
  // The same, but gives the sums of each small part of a crop to `on_part`, from any thread.
  void trace_crops(const Frame& frame, std::span<const PixelRect> crops,
                   const std::function<void(double)>& on_progress,
                   const std::function<void(size_t crop, const TileSums&)>& on_part);

 private:
  void make_caches(const Frame& frame, uint64_t spare = 0);

  const BlobSource& blobs_;
  const ReferenceOptions options_;
  const int most_threads_ = tbb::this_task_arena::max_concurrency();
  std::optional<PageCache> pages_;
  std::optional<RegionCache> regions_;
};

}  // namespace ferry
