#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace ferry {

// No blob or new tile state may take the last of a disk, whatever the leader has planned. It is
// left for compaction, and for whatever shares the disk, such as the etcd that a leader needs.
inline constexpr uint64_t kDiskFloor = uint64_t{4} << 20;

// A node's own files, named "folder/file". Calls block, so roles make them from offloaded work, on
// any thread. They throw BadInput for a file that is missing or too short, and Failure for a disk
// that is full or failing. Nothing stays in the page cache, which counts against a worker's memory.
class Disk {
 public:
  struct Entry {
    std::string name;  // Within its folder.
    uint64_t bytes = 0;
  };
  struct Space {
    uint64_t free_bytes = 0;
    uint64_t volume = 0;  // Equal on nodes that share a file system, and so share the free bytes.
    uint64_t volume_bytes = 0;
  };
  struct Piece {
    std::string name;
    uint64_t offset = 0;
    std::span<uint8_t> into;
    bool was_read = false;
  };

  virtual ~Disk() = default;

  // Sorted by name; nothing for a folder that is not there.
  virtual std::vector<Entry> list(const std::string& folder) const = 0;
  virtual void read_at(const std::string& name, uint64_t offset, std::span<uint8_t> into) const = 0;
  // A faster way to read many small pieces. It never throws, and may leave any of them to read_at.
  virtual void try_reading(std::span<Piece> /*pieces*/) const {}

  // Makes the file and its folder if need be. A power loss may undo any part of it.
  virtual void write_at(const std::string& name, uint64_t offset, ByteView bytes) = 0;
  // Syncs a file and renames it. Once this returns, both survive a power loss.
  virtual void commit(const std::string& from, const std::string& to) = 0;
  // Throws Failure, and removes the file, unless the device has these bytes, just written to it.
  // Call it before `commit`, so that no crash can leave a garbled file that counts as a copy.
  void verify(const std::string& name, uint64_t offset, ByteView written);
  // Never throws. A power loss may bring the file back.
  virtual void remove(const std::string& name) = 0;

  virtual Space space() const = 0;
  // Throws Failure unless that many bytes are free.
  void require_room(uint64_t bytes) const;

  // The longest that a call in progress has gone without an answer from the device; a big transfer
  // is answered once a megabyte. This call and the next never block.
  virtual std::chrono::microseconds longest_wait() const = 0;
  // All the bytes that it has read and written, if it counts them.
  virtual uint64_t moved_bytes() const { return 0; }

 private:
  // Makes the next read of the file come from the device, and not from a cache.
  virtual void flush(const std::string& /*name*/) {}
};

}  // namespace ferry
