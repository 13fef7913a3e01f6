#include "import/gltf/decoded_store.h"

#include "import/spill_array.h"

namespace ferry::gltf {

void DecodedStore::require_room(const Json& what, uint64_t bytes) const {
  if (bytes <= memory_) return;
  what.fail("decompressing it takes about {}, and --memory leaves {}", format_size(bytes),
            format_size(memory_));
}

ByteSource DecodedStore::keep(ByteView bytes, const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (!file_) file_ = std::make_shared<File>(create_scratch_file(scratch_));
  const auto read = [file = file_, start = file_->size()](uint64_t offset,
                                                          std::span<uint8_t> into) {
    file->read_at(start + offset, into);
  };
  file_->append(bytes);
  return ByteSource::of_reader(read, bytes.size(), name);
}

}  // namespace ferry::gltf
