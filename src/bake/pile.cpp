#include "bake/pile.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace ferry {
namespace {

constexpr size_t kWord = sizeof(uint32_t);
// A packed batch has a mask of the words that vary, its first record, and then those words of each.
constexpr size_t kMaskBytes = sizeof(uint64_t);

// Neighbouring words of a record that vary, in bytes.
struct Field {
  size_t offset;
  size_t bytes;
};

uint64_t varying_words(ByteView records, size_t words) {
  std::array<uint32_t, 64> first{};
  std::array<uint32_t, 64> differences{};
  std::memcpy(first.data(), records.data(), words * kWord);
  for (size_t start = 0; start < records.size(); start += words * kWord) {
    for (size_t word = 0; word < words; ++word) {
      uint32_t value = 0;
      std::memcpy(&value, &records[start + word * kWord], kWord);
      differences[word] |= value ^ first[word];
    }
  }
  uint64_t mask = 0;
  for (size_t word = 0; word < words; ++word) mask |= uint64_t{differences[word] != 0} << word;
  return mask;
}

std::vector<Field> fields_of(uint64_t mask) {
  std::vector<Field> fields;
  for (; mask != 0; mask &= mask - 1) {
    const size_t offset = std::countr_zero(mask) * kWord;
    if (fields.empty() || fields.back().offset + fields.back().bytes != offset)
      fields.push_back({offset, 0});
    fields.back().bytes += kWord;
  }
  return fields;
}

size_t packed_bytes(size_t bytes, size_t words, size_t stored_words) {
  return kMaskBytes + words * kWord + bytes / words * stored_words;
}

Bytes pack(ByteView records, size_t words, uint64_t mask) {
  Bytes packed(packed_bytes(records.size(), words, std::popcount(mask)));
  std::memcpy(packed.data(), &mask, kMaskBytes);
  uint8_t* to = std::copy_n(records.data(), words * kWord, packed.data() + kMaskBytes);
  const std::vector<Field> fields = fields_of(mask);
  for (size_t start = 0; start < records.size(); start += words * kWord) {
    for (const Field& field : fields)
      to = std::copy_n(&records[start + field.offset], field.bytes, to);
  }
  return packed;
}

void unpack(ByteView packed, size_t words, std::span<uint8_t> records) {
  uint64_t mask = 0;
  std::memcpy(&mask, packed.data(), kMaskBytes);
  FERRY_ASSERT(std::bit_width(mask) <= words &&
               packed.size() == packed_bytes(records.size(), words, std::popcount(mask)));
  const uint8_t* first = packed.data() + kMaskBytes;
  const uint8_t* from = first + words * kWord;
  const std::vector<Field> fields = fields_of(mask);
  for (size_t start = 0; start < records.size(); start += words * kWord) {
    std::copy_n(first, words * kWord, &records[start]);
    for (const Field& field : fields) {
      std::copy_n(from, field.bytes, &records[start + field.offset]);
      from += field.bytes;
    }
  }
}

}  // namespace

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

Scratch::Extent Scratch::write(ByteView bytes, size_t record_words) {
  FERRY_ASSERT(bytes.size() <= kBatchBytes);
  Extent extent = find_room(static_cast<uint32_t>(bytes.size()));
  const uint64_t mask = extent.is_slot ? varying_words(bytes, record_words) | 1 : ~uint64_t{0};
  if (packed_bytes(bytes.size(), record_words, std::popcount(mask)) >= bytes.size()) {
    files_[extent.file].write_at(extent.offset, bytes);
    return extent;
  }
  extent.stored_words = static_cast<uint8_t>(std::popcount(mask));
  files_[extent.file].write_at(extent.offset, pack(bytes, record_words, mask));
  return extent;
}

void Scratch::read(const Extent& extent, size_t record_words, void* into) const {
  const std::span<uint8_t> records(static_cast<uint8_t*>(into), extent.bytes);
  if (extent.stored_words == 0) return files_[extent.file].read_at(extent.offset, records);
  Bytes packed(packed_bytes(extent.bytes, record_words, extent.stored_words));
  files_[extent.file].read_at(extent.offset, packed);
  unpack(packed, record_words, records);
}

void Scratch::discard(const Extent& extent) {
  if (!extent.is_slot) return;
  if (is_shrinking_) return files_[extent.file].punch_hole(extent.offset, kBatchBytes);
  const std::lock_guard lock(mutex_);
  free_slots_.push_back(extent);
}

void Scratch::start_shrinking() {
  is_shrinking_ = true;
  for (const Extent& slot : std::exchange(free_slots_, {})) discard(slot);
}

}  // namespace ferry
