#pragma once

#include <memory>
#include <vector>

#include "worker/reuse/cast_record.h"

namespace ferry {

// The records of one block of samples. New ones are only appended to a log, which is all that a new
// view pays for. They can be found once they have been sorted, when a later frame asks for them.
class CastBlock {
 public:
  void prefetch(const CastName& name) const {
    const uint32_t* first = bucket_of(name.place).data();
    __builtin_prefetch(first);
    if (first != nullptr) __builtin_prefetch(first + 16);
  }
  // Only among the sorted records.
  std::optional<CastRecord> find(const CastName& name) const;
  // Returns true if that has dealt with the record. Otherwise it is to be appended.
  bool replace(CastRecord record);
  // Returns false if the log needs another chunk first.
  bool append(const CastName& name, const auto& answer) {
    if (log_.empty() || log_.back().size + CastRecord::room_for(answer) > log_.back().capacity)
      return false;
    Chunk& chunk = log_.back();
    const CastRecord record(name, answer, &chunk.words[chunk.size]);
    chunk.size += record.words().size();
    ++records_;
    shadows_ += record.is_shadow() ? 1 : 0;
    return true;
  }

  size_t bytes() const { return bytes_; }
  size_t next_chunk_bytes() const;
  void add_chunk();

  bool has_sorted() const { return !starts_.empty(); }
  size_t log_bytes() const { return bytes_ - allocated_bytes(starts_, sorted_); }
  // At least as much as `sort` allocates, before it frees all that the block had.
  size_t bytes_to_sort() const { return bytes_ + bytes_ / 4; }
  void sort();

 private:
  struct Chunk {
    std::unique_ptr<uint32_t[]> words;
    size_t capacity = 0;
    size_t size = 0;
  };

  static size_t bucket_number(uint32_t place, size_t buckets) {
    return place * buckets >> CastName::kPlaceBits;
  }
  std::span<const uint32_t> bucket_of(uint32_t place) const {
    if (starts_.empty()) return {};
    const size_t bucket = bucket_number(place, starts_.size() - 1);
    return {sorted_.data() + starts_[bucket], sorted_.data() + starts_[bucket + 1]};
  }
  void for_each_record(auto visit) const;

  std::vector<uint32_t> starts_;  // Of each bucket of places, in `sorted_`, and then its end.
  std::vector<uint32_t> sorted_;
  std::vector<Chunk> log_;
  size_t bytes_ = 0;
  uint32_t records_ = 0;
  uint32_t shadows_ = 0;  // Among those.
};

}  // namespace ferry
