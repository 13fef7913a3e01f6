#include "worker/bake/disk_cache.h"

#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kMaxEntries = 1 << 15;
constexpr uint64_t kMaxBytes = 256 * kMegabyte;
constexpr uint64_t kLeastBytes = kMegabyte;
constexpr uint64_t kShareOfRoom = 16;  // One part in so many.
constexpr uint64_t kBlockBytes = 4 * kKilobyte;
// Finding the oldest entry means scanning all of them, so one in this many is evicted at once.
constexpr size_t kEvictedOneIn = 16;

uint64_t in_blocks(uint64_t bytes) { return divide_up(bytes, kBlockBytes) * kBlockBytes; }

}  // namespace

DiskCache::DiskCache(Disk& disk, std::string folder, uint64_t salt, uint64_t most_value_bytes)
    : disk_(disk), folder_(std::move(folder)), salt_(salt) {
  for (const Disk::Entry& file : disk.list(folder_)) {
    if (const std::optional<BlobId> key = BlobId::parse(file.name)) {
      const uint64_t bytes = clamp<uint64_t>(file.bytes, 1, most_value_bytes + sizeof(BlobId));
      entries_[*key] = {static_cast<uint32_t>(bytes), ++uses_};
      bytes_ += in_blocks(bytes);
    }
  }
}

BlobId DiskCache::checksum_of(const BlobId& key, ByteView value) const {
  const BlobId id = BlobId::of(value);
  return {hash_of(id.high, key.high, salt_), hash_of(id.low, key.low)};
}

void DiskCache::write(const BlobId& key, ByteView value) {
  Bytes file;
  put(file, checksum_of(key, value));
  append(file, value);
  forget(key);
  std::unique_lock lock(mutex_);
  if (entries_.try_emplace(key, Entry{static_cast<uint32_t>(file.size()), ++uses_}).second)
    bytes_ += in_blocks(file.size());
  lock.unlock();
  disk_.write_at(file_of(key), 0, file);
  shrink();
}

bool DiskCache::can_shrink() const { return bytes_ > kLeastBytes; }

void DiskCache::shrink() {
  if (!can_shrink()) return;
  const uint64_t room = bytes_ + disk_.space().free_bytes;
  const uint64_t share = (room - min(room, kDiskReserve)) / kShareOfRoom;
  for (const BlobId& oldest : surplus(clamp(share, kLeastBytes, kMaxBytes))) forget(oldest);
}

std::vector<BlobId> DiskCache::surplus(uint64_t most_bytes) const {
  const std::lock_guard lock(mutex_);
  if (entries_.size() <= kMaxEntries && bytes_ <= most_bytes) return {};
  std::vector<std::pair<uint64_t, const BlobId*>> by_age;
  for (const auto& [key, entry] : entries_) by_age.emplace_back(entry.last_use, &key);
  std::ranges::sort(by_age);
  std::vector<BlobId> keys;
  for (uint64_t left = bytes_; keys.size() < by_age.size() / kEvictedOneIn || left > most_bytes;)
    left -= in_blocks(entries_.at(keys.emplace_back(*by_age[keys.size()].second)).bytes);
  return keys;
}

std::optional<Bytes> DiskCache::read(const BlobId& key) {
  std::unique_lock lock(mutex_);
  if (!entries_.contains(key)) return std::nullopt;
  entries_.at(key).last_use = ++uses_;
  Bytes file(entries_.at(key).bytes);
  lock.unlock();
  try {
    disk_.read_at(file_of(key), 0, file);
    ByteReader reader(file);
    const auto checksum = reader.get<BlobId>();
    if (checksum == checksum_of(key, reader.rest()))
      return Bytes(reader.rest().begin(), reader.rest().end());
  } catch (const Error& unreadable) {
    // This is only a cache, so an unreadable value counts as missing.
  }
  forget(key);
  return std::nullopt;
}

void DiskCache::forget(const BlobId& key) {
  disk_.remove(file_of(key));
  const std::lock_guard lock(mutex_);
  if (const auto entry = entries_.extract(key)) bytes_ -= in_blocks(entry.mapped().bytes);
}

std::vector<BlobId> DiskCache::keys_after(const BlobId& key, size_t most) const {
  const std::lock_guard lock(mutex_);
  std::vector<BlobId> keys;
  for (auto next = entries_.upper_bound(key); next != entries_.end() && keys.size() < most; ++next)
    keys.push_back(next->first);
  return keys;
}

}  // namespace ferry
