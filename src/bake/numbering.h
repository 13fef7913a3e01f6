#pragma once

#include <array>
#include <cstring>

#include "base/hash.h"

namespace ferry {

// Numbers distinct records in the order that they are first seen. They are compared as bytes.
template <PlainData T>
class Numbering {
 public:
  explicit Numbering(size_t expected) : slots_(std::bit_ceil(2 * expected + 2), kNone) {
    records_.reserve(expected);
  }

  uint32_t operator()(const T& record) {
    uint32_t& slot = find(record);
    if (slot != kNone) return slot;
    slot = static_cast<uint32_t>(records_.size());
    records_.push_back(record);
    if (2 * records_.size() > slots_.size()) grow();
    return static_cast<uint32_t>(records_.size() - 1);
  }

  const std::vector<T>& records() const { return records_; }

 private:
  static constexpr uint32_t kNone = ~0U;

  uint32_t& find(const T& record) {
    uint64_t sum = 0;
    for (const uint64_t word : std::bit_cast<std::array<uint64_t, sizeof(T) / 8>>(record)) {
      sum = std::rotl(sum, 23) + word * 0x9e3779b97f4a7c15;
    }
    for (uint64_t hash = scramble(sum);; ++hash) {
      uint32_t& slot = slots_[hash & (slots_.size() - 1)];
      if (slot == kNone || std::memcmp(&records_[slot], &record, sizeof(T)) == 0) return slot;
    }
  }

  void grow() {
    slots_.assign(2 * slots_.size(), kNone);
    for (uint32_t number = 0; number < records_.size(); ++number) find(records_[number]) = number;
  }

  std::vector<uint32_t> slots_;
  std::vector<T> records_;
};

}  // namespace ferry
