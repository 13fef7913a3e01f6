#pragma once

#include <vector>

#include "worker/reuse/cast_record.h"

namespace ferry {

// The records of one block of samples. New ones are only appended to a log, which is all that a new
// view pays for. They can be found once they have been sorted, when a later frame asks for them.
class CastBlock {
 public:
  // Returns false if the answer is not among the sorted records.
  bool recall(const CastName& name, Hit& hit) const;
  // Returns true if that has dealt with the record. Otherwise it is to be appended.
  bool replace(CastRecord record);
  // Returns false if the log needs another chunk first.
  bool append(CastRecord record);

  size_t bytes() const { return bytes_; }
  size_t next_chunk_bytes() const;
  void add_chunk();

  size_t log_bytes() const { return bytes_ - allocated_bytes(starts_, sorted_); }
  // At least as much as `sort` allocates, before it frees all that the block had.
  size_t bytes_to_sort() const { return bytes_ + bytes_ / 8; }
  void sort();

 private:
  std::span<const uint32_t> bucket_of(uint32_t place) const;
  void for_each_record(auto visit) const;

  std::vector<uint32_t> starts_;  // Of each bucket of places, in `sorted_`, and then its end.
  std::vector<uint32_t> sorted_;
  std::vector<std::vector<uint32_t>> log_;
  size_t bytes_ = 0;
  uint32_t records_ = 0;
  uint32_t shadows_ = 0;  // Among those.
};

}  // namespace ferry
