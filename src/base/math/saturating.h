#pragma once

#include <cstdint>

// Counts that stop at the largest that they can hold.
namespace ferry {

inline uint64_t saturating_sum(uint64_t a, uint64_t b) {
  return __builtin_add_overflow(a, b, &a) ? UINT64_MAX : a;
}

inline uint64_t saturating_product(uint64_t a, uint64_t b) {
  return __builtin_mul_overflow(a, b, &a) ? UINT64_MAX : a;
}

}  // namespace ferry
