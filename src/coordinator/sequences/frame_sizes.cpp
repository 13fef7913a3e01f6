#include "coordinator/sequences/frame_sizes.h"

#include "base/sampling/sampler.h"
#include "coordinator/jobs/job_requests.h"
#include "protocol/memory_budget.h"
#include "protocol/outputs.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

pb::FrameSizes::Size size_of_shot(const Shot& shot, uint64_t bytes_without_a_cache) {
  pb::JobRecord job;
  note_sizes(shot, job);
  job.set_frame_bytes(bytes_without_a_cache + MemoryBudget::light_cache_bytes(shot));
  return size_of(job);
}

uint64_t disk_bytes_of(const pb::FrameSizes::Size& size) {
  return size.film_bytes() + size.training_bytes() + size.light_cache_bytes();
}

}  // namespace

// Most frames need no more with more samples, and so are no example.
pb::FrameSizes sizes_of_frame(const pb::JobRecord& job, Shot shot, const pb::SequenceOrder& order) {
  pb::FrameSizes sizes;
  pb::FrameSizes::Size& size = *sizes.mutable_largest() = size_of(job);
  if (order.denoise()) size.set_bytes_to_finish(bytes_to_finish(shot, denoising_of(order)));
  sizes.set_paths(shot.window().area() * shot.samples);

  const uint64_t without_a_cache = job.frame_bytes() - MemoryBudget::light_cache_bytes(shot);
  shot.samples = kMaxSamples;
  const pb::FrameSizes::Size most = size_of_shot(shot, without_a_cache);
  const auto note = [&](pb::FrameSizes::Example& example, uint64_t weight) {
    example.set_bare_shot(job.bare_shot());
    example.set_frame_bytes(without_a_cache);
    example.set_weight(weight);
  };
  if (most.frame_bytes() > size.frame_bytes())
    note(*sizes.mutable_most_memory(), most.frame_bytes());
  if (disk_bytes_of(most) > disk_bytes_of(size))
    note(*sizes.mutable_most_disk(), disk_bytes_of(most));
  return sizes;
}

void add_sizes(const pb::FrameSizes& more, pb::FrameSizes& sizes) {
  widen(*sizes.mutable_largest(), more.largest());
  if (more.most_memory().weight() > sizes.most_memory().weight())
    *sizes.mutable_most_memory() = more.most_memory();
  if (more.most_disk().weight() > sizes.most_disk().weight())
    *sizes.mutable_most_disk() = more.most_disk();
  sizes.set_paths(sizes.paths() + more.paths());
}

pb::FrameSizes::Size largest_with_samples(const pb::FrameSizes& sizes, uint32_t samples) {
  pb::FrameSizes::Size largest = sizes.largest();
  for (const pb::FrameSizes::Example* example : {&sizes.most_memory(), &sizes.most_disk()}) {
    if (example->weight() == 0) continue;
    Shot shot = parse_recorded_shot(example->bare_shot(), "a frame's shot");
    shot.samples = max(shot.samples, samples);
    widen(largest, size_of_shot(shot, example->frame_bytes()));
  }
  return largest;
}

pb::FrameSizes::Size size_of(const pb::JobRecord& job) {
  pb::FrameSizes::Size size;
  size.set_frame_bytes(job.frame_bytes());
  size.set_film_bytes(job.film_bytes());
  size.set_training_bytes(job.training_bytes());
  size.set_light_cache_bytes(job.light_cache_bytes());
  size.set_tiles(job.tiles());
  return size;
}

void widen(pb::FrameSizes::Size& size, const pb::FrameSizes::Size& other) {
  size.set_frame_bytes(max(size.frame_bytes(), other.frame_bytes()));
  size.set_film_bytes(max(size.film_bytes(), other.film_bytes()));
  size.set_training_bytes(max(size.training_bytes(), other.training_bytes()));
  size.set_light_cache_bytes(max(size.light_cache_bytes(), other.light_cache_bytes()));
  size.set_tiles(max(size.tiles(), other.tiles()));
  size.set_bytes_to_finish(max(size.bytes_to_finish(), other.bytes_to_finish()));
}

bool needs_more_room(const pb::FrameSizes::Size& size, const pb::FrameSizes::Size& than) {
  return size.film_bytes() > than.film_bytes() || size.training_bytes() > than.training_bytes() ||
         size.light_cache_bytes() > than.light_cache_bytes() || size.tiles() > than.tiles();
}

pb::JobRecord with_size(pb::JobRecord job, const pb::FrameSizes::Size& size) {
  job.set_frame_bytes(size.frame_bytes());
  job.set_film_bytes(size.film_bytes());
  job.set_training_bytes(size.training_bytes());
  job.set_light_cache_bytes(size.light_cache_bytes());
  job.set_tiles(size.tiles());
  return job;
}

}  // namespace ferry
