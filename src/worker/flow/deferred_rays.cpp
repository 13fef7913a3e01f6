#include "worker/flow/deferred_rays.h"

#include "protocol/wire/ray_record.h"

namespace ferry {
namespace {

constexpr size_t kChunkBytes = 8 * kKilobyte;
constexpr size_t kMostHeaderBytes = 32;
constexpr size_t kTriesForOneSuccess = 4;

size_t count_rays(const Run& run) {
  return RayRecord::measure(run.records, run.records.size()).rays;
}

}  // namespace

void DeferredRays::add(const Run& run) {
  rays_ += count_rays(run);  // This throws if the run is malformed, so it comes first.
  const size_t size = run.records.size() + kMostHeaderBytes;
  if (chunks_.empty() || chunks_.back().size() + size > chunks_.back().capacity()) {
    if (!chunks_.empty()) chunks_.back().shrink_to_fit();
    chunks_.emplace_back().reserve(max(size, kChunkBytes));
  }
  const size_t before = chunks_.back().size();
  run.write(chunks_.back());
  bytes_ += chunks_.back().size() - before;
}

void DeferredRays::release(size_t least, size_t most_bytes,
                           const std::function<void(const Run&)>& take,
                           const std::function<bool()>& has_room) {
  const size_t got_through = rays_at_last_release_ - min(rays_at_last_release_, rays_);
  rays_at_last_release_ = rays_;
  const size_t rays_to_keep = rays_ - min(rays_, least + kTriesForOneSuccess * got_through);
  const size_t bytes_to_keep = bytes_ - min(bytes_, most_bytes);
  const auto wants_more = [&] {
    return rays_ > rays_to_keep && bytes_ > bytes_to_keep && has_room();
  };
  while (wants_more()) {
    Bytes& chunk = chunks_.front();
    ByteReader runs(chunk);
    while (!runs.empty() && wants_more()) {
      const size_t before = runs.rest().size();
      const Run run = Run::read(runs);
      bytes_ -= before - runs.rest().size();
      rays_ -= count_rays(run);
      take(run);
    }
    chunk.erase(chunk.begin(), chunk.end() - std::ssize(runs.rest()));
    if (chunk.empty()) chunks_.pop_front();
  }
}

}  // namespace ferry
