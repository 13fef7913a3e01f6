#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace ferry {

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Addresses that stay readable for as long as it lives. They read as zeros, and take no memory,
// until they are written to. One that is large enough is in huge pages, so that reading it at
// random does not miss the TLB.
class Reservation {
 public:
  // `memory` is the process's cap. The larger it is, the more of a huge page may go unused.
  static void allow_huge_pages(uint64_t memory);

  explicit Reservation(size_t bytes);
  ~Reservation();
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;

  void* start() const { return start_; }
  // Gives back the memory from there on, which may then hold anything.
  void release_from(size_t offset);

 private:
  size_t bytes_;
  void* start_;
};

template <PlainData T>
class ReservedArray {
 public:
  explicit ReservedArray(size_t size) : memory_(size * sizeof(T)) {}

  T& operator[](size_t index) const { return static_cast<T*>(memory_.start())[index]; }
  void release_from(size_t index) { memory_.release_from(index * sizeof(T)); }

 private:
  Reservation memory_;
};

}  // namespace ferry
