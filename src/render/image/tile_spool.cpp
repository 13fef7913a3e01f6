#include "render/image/tile_spool.h"

namespace ferry {

void TileSpool::put(uint64_t key, ByteView data) {
  const std::lock_guard lock(mutex_);
  file_.draft().write_at(end_, data);
  extents_[key] = {end_, data.size()};
  end_ += data.size();
}

std::optional<Bytes> TileSpool::take(uint64_t key) {
  std::unique_lock lock(mutex_);
  const auto entry = extents_.extract(key);
  lock.unlock();
  if (!entry) return std::nullopt;
  Bytes data(entry.mapped().bytes);
  file_.draft().read_at(entry.mapped().offset, data);
  return data;
}

}  // namespace ferry
