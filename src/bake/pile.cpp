#include "bake/pile.h"

#include <algorithm>
#include <cstring>

#include "base/error.h"

namespace ferry {
namespace {

constexpr size_t kWord = sizeof(uint32_t);
constexpr size_t kSectorBytes = 512;
static_assert(kBatchBytes / kSectorBytes <= UINT8_MAX);

// The words that were seen lately. Neighbouring triangles share corners, so most are seen again.
class RecentWords {
 public:
  static uint8_t slot_of(uint32_t word) { return static_cast<uint8_t>(word * 0x9e3779b1 >> 24); }

  uint32_t at(uint8_t slot) const { return words_[slot]; }
  void add(uint32_t word) { words_[slot_of(word)] = word; }

 private:
  std::array<uint32_t, 256> words_{};
};

template <PlainData T>
T load(const uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof(value));
  return value;
}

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

// A packed batch has a mask of the words that vary, and its first record. Then each record has a
// bit for each of those words, and for each either its slot among the recent words or the word
// itself. Values are read and written whole, and may run this far past what counts of them.
constexpr size_t kOverrun = sizeof(uint64_t);

Bytes pack(ByteView records, size_t words) {
  const uint64_t mask = varying_words(records, words);
  const size_t flag_bytes = divide_up<size_t>(std::popcount(mask), 8);
  Bytes packed(sizeof(mask) + words * kWord + records.size() +
               records.size() / (words * kWord) * flag_bytes + kOverrun);
  std::memcpy(packed.data(), &mask, sizeof(mask));
  uint8_t* to = std::copy_n(records.data(), words * kWord, packed.data() + sizeof(mask));
  RecentWords recent;
  for (size_t start = 0; start < records.size(); start += words * kWord) {
    uint8_t* const place_of_flags = to;
    to += flag_bytes;
    uint64_t flags = 0;
    for (uint64_t left = mask, bit = 0; left != 0; left &= left - 1, ++bit) {
      const auto word = load<uint32_t>(&records[start + std::countr_zero(left) * kWord]);
      const uint32_t is_recent = recent.at(RecentWords::slot_of(word)) == word ? 1 : 0;
      const uint32_t stored = (word & (is_recent - 1)) | (RecentWords::slot_of(word) & -is_recent);
      std::memcpy(to, &stored, kWord);
      to += kWord - 3 * is_recent;
      flags |= uint64_t{is_recent} << bit;
      recent.add(word);
    }
    for (size_t i = 0; i < flag_bytes; ++i)
      place_of_flags[i] = static_cast<uint8_t>(flags >> 8 * i);
  }
  packed.resize(divide_up<size_t>(to - packed.data() + kOverrun, kSectorBytes) * kSectorBytes);
  return packed;
}

void unpack(ByteView packed, size_t words, std::span<uint8_t> records) {
  const auto mask = load<uint64_t>(packed.data());
  FERRY_ASSERT(std::bit_width(mask) <= words);
  const size_t flag_bytes = divide_up<size_t>(std::popcount(mask), 8);
  const uint8_t* first = packed.data() + sizeof(mask);
  const uint8_t* from = first + words * kWord;
  RecentWords recent;
  for (size_t start = 0; start < records.size(); start += words * kWord) {
    FERRY_ASSERT(from + kOverrun <= packed.data() + packed.size());
    std::copy_n(first, words * kWord, &records[start]);
    auto flags = load<uint64_t>(from);
    from += flag_bytes;
    for (uint64_t left = mask; left != 0; left &= left - 1, flags >>= 1) {
      const uint32_t is_recent = flags & 1;
      const uint32_t word =
          (load<uint32_t>(from) & (is_recent - 1)) | (recent.at(*from) & -is_recent);
      from += kWord - 3 * is_recent;
      std::memcpy(&records[start + std::countr_zero(left) * kWord], &word, kWord);
      recent.add(word);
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
  const Bytes packed = extent.is_slot && record_words <= 64 ? pack(bytes, record_words) : Bytes{};
  if (!packed.empty() && packed.size() < bytes.size()) {
    extent.packed_sectors = static_cast<uint8_t>(packed.size() / kSectorBytes);
    bytes = packed;
  }
  files_[extent.file].write_at(extent.offset, bytes);
  return extent;
}

void Scratch::read(const Extent& extent, size_t record_words, void* into) const {
  const std::span<uint8_t> records(static_cast<uint8_t*>(into), extent.bytes);
  if (extent.packed_sectors == 0) return files_[extent.file].read_at(extent.offset, records);
  Bytes packed(extent.packed_sectors * kSectorBytes);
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
