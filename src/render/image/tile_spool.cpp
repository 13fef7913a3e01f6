#include "render/image/tile_spool.h"

namespace ferry {

void TileSpool::put(uint64_t key, ByteView data) {
  const std::lock_guard lock(mutex_);
  file_.draft().write_at(end_, data);
  extents_[key] = {end_, data.size()};
  end_ += data.size();
}

std::optional<Bytes> TileSpool::get(uint64_t key) {
  std::unique_lock lock(mutex_);
  const auto entry = extents_.find(key);
  if (entry == extents_.end()) return std::nullopt;
  const Extent extent = entry->second;
  lock.unlock();
  Bytes data(extent.bytes);
  file_.draft().read_at(extent.offset, data);
  return data;
}

std::optional<Bytes> TileSpool::take(uint64_t key) {
  std::optional<Bytes> data = get(key);
  const std::lock_guard lock(mutex_);
  extents_.erase(key);
  return data;
}

}  // namespace ferry
