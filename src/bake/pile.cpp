#include "bake/pile.h"

#include "base/error.h"

namespace ferry {

Scratch::Scratch(const std::filesystem::path& folder) {
  static std::atomic<uint64_t> names = 0;
  for (size_t index = 0; index < kFiles; ++index) {
    files_.push_back(File::create(folder / fmt::format("spill-{}", names++)));
    std::filesystem::remove(files_.back().path());
  }
}

Scratch::Extent Scratch::write(ByteView bytes) {
  static std::atomic<uint32_t> threads = 0;
  thread_local const uint32_t file = threads++ % kFiles;
  const Extent extent{ends_[file].fetch_add(bytes.size()), static_cast<uint32_t>(bytes.size()),
                      file};
  files_[file].write_at(extent.offset, bytes);
  return extent;
}

void Scratch::read(const Extent& extent, void* into) const {
  files_[extent.file].read_at(extent.offset, {static_cast<uint8_t*>(into), extent.bytes});
}

void Scratch::discard(const Extent& extent) {
  files_[extent.file].discard(extent.offset, extent.bytes);
}

}  // namespace ferry
