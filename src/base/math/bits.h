#pragma once

#include <bit>
#include <cstdint>
#include <iterator>

namespace ferry {

// The places of a word's set bits, lowest first, as a range.
class Bits {
 public:
  explicit Bits(uint64_t word) : rest_(word) {}

  Bits begin() const { return *this; }
  std::default_sentinel_t end() const { return {}; }
  int operator*() const { return std::countr_zero(rest_); }
  void operator++() { rest_ &= rest_ - 1; }
  bool operator==(std::default_sentinel_t) const { return rest_ == 0; }

 private:
  uint64_t rest_;
};

// The set bits of `word` for whose place `test` holds. It does not branch on the answers.
template <typename Test>
uint64_t bits_where(uint64_t word, Test test) {
  uint64_t kept = 0;
  for (const int place : Bits(word)) kept |= uint64_t{test(place)} << place;
  return kept;
}

}  // namespace ferry
