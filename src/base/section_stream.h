#pragma once

#include <functional>

#include "base/hash.h"
#include "base/sections.h"

namespace ferry {

// Where a section's records start if its length is written at or after `position`.
constexpr uint64_t records_start(uint64_t position) {
  return (position + sizeof(uint64_t) + kSectionAlignment - 1) / kSectionAlignment *
         kSectionAlignment;
}

// As SectionReader, but for a blob that need not be in memory. It holds one small block at a time.
// What it gives is unchecked until `finish` has returned the id that was expected.
class SectionStream {
 public:
  using ReadAt = std::function<void(uint64_t offset, std::span<uint8_t> into)>;

  static constexpr uint64_t kBlockBytes = uint64_t{256} << 10;

  SectionStream(ReadAt read_at, uint64_t size, std::string_view tag);

  // Calls `visit(index, record)` for each record of the next section.
  template <PlainData T>
  void for_each(const auto& visit) {
    const uint64_t count = begin_section(sizeof(T));
    for (uint64_t index = 0; index < count; ++index) {
      T record;
      take(&record, sizeof(record));
      visit(index, record);
    }
  }
  // Reads the rest, and returns the id of all that was read.
  BlobId finish();

 private:
  uint64_t begin_section(size_t record_bytes);
  void take(void* into, size_t bytes);
  void read_block();

  const ReadAt read_at_;
  const uint64_t size_;
  BlobHasher hasher_;
  Bytes block_;
  uint64_t block_end_ = 0;
  uint64_t position_ = 0;
};

}  // namespace ferry
