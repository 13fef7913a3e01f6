#include "worker/flow/deferred_rays.h"

namespace ferry {
namespace {

constexpr size_t kChunkBytes = 8 * kKilobyte;
constexpr size_t kMostHeaderBytes = 32;
constexpr size_t kTriesForOneSuccess = 4;

}  // namespace

void DeferredRays::add(const Run& run) {
  const size_t size = run.records.size() + kMostHeaderBytes;
  if (chunks_.empty() || chunks_.back().size() + size > chunks_.back().capacity()) {
    if (!chunks_.empty()) chunks_.back().shrink_to_fit();
    chunks_.emplace_back().reserve(max(size, kChunkBytes));
  }
  const size_t before = chunks_.back().size();
  run.write(chunks_.back());
  bytes_ += chunks_.back().size() - before;
}

void DeferredRays::release(size_t least, size_t most, const std::function<void(const Run&)>& take) {
  const size_t got_through = bytes_at_last_release_ - min(bytes_at_last_release_, bytes_);
  bytes_at_last_release_ = bytes_;
  const size_t quota = min(most, least + kTriesForOneSuccess * got_through);
  for (size_t released = 0; released < quota && !chunks_.empty();) {
    Bytes& chunk = chunks_.front();
    ByteReader runs(chunk);
    while (!runs.empty() && released + chunk.size() - runs.rest().size() < quota)
      take(Run::read(runs));
    const size_t taken = chunk.size() - runs.rest().size();
    released += taken;
    bytes_ -= taken;
    chunk.erase(chunk.begin(), chunk.begin() + static_cast<ptrdiff_t>(taken));
    if (chunk.empty()) chunks_.pop_front();
  }
}

}  // namespace ferry
