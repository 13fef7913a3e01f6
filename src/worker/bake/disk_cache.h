#pragma once

#include "worker/common/context.h"

namespace ferry {

// A cache of small values by key, each in a file of one folder. Nothing is synced, so a value may
// be lost, but it is never wrong: one that is damaged, or was written with another `salt`, is
// dropped. When the cache is full, the least recently used values are evicted. It is in no artist's
// share, so it takes only a small part of what the disk can spare, and gives way as the disk fills.
// Calls block, and are safe from many threads.
class DiskCache {
 public:
  DiskCache(Disk& disk, std::string folder, uint64_t salt, uint64_t most_value_bytes);

  void write(const BlobId& key, ByteView value);
  std::optional<Bytes> read(const BlobId& key);
  // The value of `keys[place]`, or else of `fallbacks[place]` if there is such a key.
  std::optional<Bytes> read(std::span<const BlobId> keys, std::span<const BlobId> fallbacks,
                            size_t place) {
    std::optional<Bytes> value = read(keys[place]);
    if (!value && place < fallbacks.size()) value = read(fallbacks[place]);
    return value;
  }
  void forget(const BlobId& key);
  // Evicts what the disk can no longer spare. Call it now and then.
  void shrink();

  // These four never wait for the disk.
  bool can_shrink() const;
  std::vector<BlobId> keys_after(const BlobId& key, size_t most) const;
  bool empty() const { return bytes_ == 0; }
  uint64_t bytes() const { return bytes_; }

 private:
  struct Entry {
    uint32_t bytes;
    uint64_t last_use;
  };

  std::string file_of(const BlobId& key) const { return folder_ + "/" + key.hex(); }
  BlobId checksum_of(const BlobId& key, ByteView value) const;
  std::vector<BlobId> surplus(uint64_t most_bytes) const;

  Disk& disk_;
  const std::string folder_;
  const uint64_t salt_;
  mutable std::mutex mutex_;
  std::map<BlobId, Entry> entries_;
  uint64_t uses_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace ferry
