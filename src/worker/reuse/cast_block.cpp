#include "worker/reuse/cast_block.h"

#include <numeric>

#include "base/units.h"

namespace ferry {
namespace {

// A worker keeps only a few rays for most blocks, whose homes are elsewhere.
constexpr size_t kLeastChunkBytes = 256;
constexpr size_t kMostChunkBytes = 32 * kKilobyte;
constexpr size_t kChunkOverhead = 64;
static_assert(kLeastChunkBytes >= kChunkOverhead + CastRecord::kMostWords * sizeof(uint32_t));
constexpr size_t kRecordsInABucket = 2;
constexpr uint32_t kSpareShadows = 64;

// Returns the first record of which `is_wanted` is true, or null.
const uint32_t* find_in(std::span<const uint32_t> words, auto is_wanted) {
  for (size_t at = 0; at < words.size(); at += CastRecord(&words[at]).words().size()) {
    if (is_wanted(CastRecord(&words[at]))) return &words[at];
  }
  return nullptr;
}

}  // namespace

std::optional<CastRecord> CastBlock::find(const CastName& name) const {
  const uint32_t* found = find_in(bucket_of(name.place), [&](CastRecord record) {
    return record.fingerprint() == name.fingerprint && record.place() == name.place;
  });
  if (found == nullptr) return std::nullopt;
  return CastRecord(found);
}

// A record that cannot be overwritten loses its fingerprint, and the next sort drops it.
bool CastBlock::replace(CastRecord record) {
  const uint32_t* found = find_in(bucket_of(record.place()), [&](CastRecord old) {
    return old.place() == record.place() && old.fingerprint() != 0;
  });
  if (found == nullptr) {
    // A vertex casts two at most. But those in fog start elsewhere under other lights, and pile up.
    return record.is_shadow() && shadows_ >= 2 * (records_ - shadows_) + kSpareShadows;
  }
  uint32_t* old = &sorted_[found - sorted_.data()];
  if (CastRecord(old).words().size() == record.words().size()) {
    std::ranges::copy(record.words(), old);
    return true;
  }
  old[1] = old[2] = 0;
  --records_;
  shadows_ -= record.is_shadow() ? 1 : 0;
  return false;
}

size_t CastBlock::next_chunk_bytes() const {
  return clamp(log_bytes() / 4, kLeastChunkBytes, kMostChunkBytes);
}

void CastBlock::add_chunk() {
  const size_t bytes = next_chunk_bytes();
  const size_t words = (bytes - kChunkOverhead) / sizeof(uint32_t);
  log_.push_back({std::make_unique_for_overwrite<uint32_t[]>(words), words});
  bytes_ += bytes;
}

void CastBlock::for_each_record(auto visit) const {
  const auto visit_if_valid = [&](CastRecord record) {
    if (record.fingerprint() != 0) visit(record);
    return false;
  };
  find_in(sorted_, visit_if_valid);
  for (const Chunk& chunk : log_) find_in({chunk.words.get(), chunk.size}, visit_if_valid);
}

// A counting sort, which fills each bucket from its end.
void CastBlock::sort() {
  const size_t buckets = records_ / kRecordsInABucket + 1;
  std::vector<uint32_t> starts(buckets + 1);
  const auto start_of = [&](CastRecord record) -> uint32_t& {
    return starts[bucket_number(record.place(), buckets)];
  };
  for_each_record([&](CastRecord record) { start_of(record) += record.words().size(); });
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<uint32_t> sorted(starts.back());
  for_each_record([&](CastRecord record) {
    std::ranges::copy(record.words(), &sorted[start_of(record) -= record.words().size()]);
  });
  starts_ = std::move(starts);
  sorted_ = std::move(sorted);
  log_ = decltype(log_)();
  bytes_ = allocated_bytes(starts_, sorted_);
}

}  // namespace ferry
