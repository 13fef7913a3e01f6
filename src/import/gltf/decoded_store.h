#pragma once

#include <mutex>

#include "base/system/file.h"
#include "import/byte_source.h"
#include "import/json.h"

namespace ferry::gltf {

// Keeps what was decompressed in a scratch file, from which it is read by range like any buffer. So
// only the mesh or buffer view that is being decoded need fit in memory. Any thread may use it.
class DecodedStore {
 public:
  DecodedStore(std::filesystem::path scratch, uint64_t memory)
      : scratch_(std::move(scratch)), memory_(memory) {}

  uint64_t memory() const { return memory_; }
  // Throws BadInput if decoding `what` would take more memory than there is.
  void require_room(const Json& what, uint64_t bytes) const;
  ByteSource keep(ByteView bytes, const std::string& name);

 private:
  const std::filesystem::path scratch_;
  const uint64_t memory_;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
};

}  // namespace ferry::gltf
