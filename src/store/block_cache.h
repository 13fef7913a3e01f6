#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/hash.h"
#include "store/disk.h"

namespace ferry {

// Pieces of blobs on a worker's disk. They are never synced, count as no copy, and go at a restart,
// so readers must check them. They are appended to small files, of which the oldest go once the
// cache is twice as large as the room that the disk has left. Any thread may use it.
class BlockCache {
 public:
  struct Name {
    BlobId blob;
    uint64_t offset = 0;

    friend auto operator<=>(const Name&, const Name&) = default;
  };

  // It leaves `reserve` bytes of the disk free, but for its newest two files.
  BlockCache(Disk& disk, size_t most_blocks, uint64_t reserve);

  bool has(const Name& block) const;
  void forget(const Name& block);
  // The bytes that it would give up if the disk filled.
  uint64_t spare_bytes() const;

  // These block. A full disk must not stop a frame, so the last few blocks that it refused are kept
  // in memory.
  void put(const Name& block, ByteView bytes);
  // These two throw Errors.
  void read(const Name& block, uint64_t offset, std::span<uint8_t> into) const;
  void make_way();

 private:
  struct Place {
    uint64_t file = 0;
    uint32_t offset = 0;
  };
  struct Unwritten {
    Name name;
    Bytes bytes;
  };
  struct File {
    std::vector<Name> blocks;
    uint32_t bytes = 0;
  };

  void write(const Name& block, ByteView bytes);

  Disk& disk_;
  const size_t most_blocks_;
  const uint64_t reserve_;
  std::mutex writer_;
  mutable std::mutex mutex_;
  std::map<Name, Place> places_;
  std::deque<Unwritten> unwritten_;
  std::deque<File> files_;  // Only the writer uses this and the next.
  uint64_t first_file_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace ferry
