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

Scratch::Extent Scratch::find_room(uint32_t bytes) {
  const bool is_slot = bytes > kBatchBytes / 2;
  if (is_slot) {
    const std::lock_guard lock(mutex_);
    if (!free_slots_.empty()) {
      const Extent slot = free_slots_.back();
      free_slots_.pop_back();
      return {slot.offset, bytes, slot.file, true};
    }
  }
  static std::atomic<uint32_t> threads = 0;
  thread_local const auto file = static_cast<uint16_t>(threads++ % kFiles);
  return {ends_[file].fetch_add(is_slot ? kBatchBytes : bytes), bytes, file, is_slot};
}

Scratch::Extent Scratch::write(ByteView bytes) {
  FERRY_ASSERT(bytes.size() <= kBatchBytes);
  const Extent extent = find_room(static_cast<uint32_t>(bytes.size()));
  files_[extent.file].write_at(extent.offset, bytes);
  return extent;
}

void Scratch::read(const Extent& extent, void* into) const {
  files_[extent.file].read_at(extent.offset, {static_cast<uint8_t*>(into), extent.bytes});
}

void Scratch::discard(const Extent& extent) {
  if (!extent.is_slot) return;
  const std::lock_guard lock(mutex_);
  free_slots_.push_back(extent);
}

}  // namespace ferry
