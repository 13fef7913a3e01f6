#pragma once

#include <map>
#include <mutex>

#include "base/system/file.h"

namespace ferry {

// Holds compressed tiles on the disk, in a file that has no name, until an image can be put
// together from them. Threads may use it at once.
class TileSpool {
 public:
  // It lies in the folder of that file, which its errors name.
  explicit TileSpool(const std::filesystem::path& beside)
      : file_(beside, AtomicFile::Drafting::kNameless) {}

  void put(uint64_t key, ByteView data);
  // These return nothing if there is no such key. The second also forgets it.
  std::optional<Bytes> get(uint64_t key);
  std::optional<Bytes> take(uint64_t key);

 private:
  struct Extent {
    uint64_t offset;
    uint64_t bytes;
  };

  AtomicFile file_;  // It is never committed.
  std::mutex mutex_;
  std::map<uint64_t, Extent> extents_;
  uint64_t end_ = 0;
};

}  // namespace ferry
