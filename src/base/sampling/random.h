#pragma once

#include "base/hash.h"

namespace ferry {

// A seeded stream of random numbers that is the same everywhere, which the standard library's
// distributions are not. It is for generators, tests and the simulator; paths use `Sampler`.
//
// C++ leaves the order of a call's arguments, and of an operator's operands, to the compiler. Draw
// at most once in an expression, or inside braces, where the order is fixed.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(scramble(seed)) {}

  uint64_t bits() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  float uniform() { return unit_float(bits()); }
  float uniform(float low, float high) { return low + (high - low) * uniform(); }
  bool chance(float probability) { return uniform() < probability; }
  uint32_t below(uint64_t count) { return static_cast<uint32_t>(((bits() >> 32) * count) >> 32); }

 private:
  uint64_t state_;
};

}  // namespace ferry
