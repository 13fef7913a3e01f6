#pragma once

#include "base/hash.h"

namespace ferry::testing {

// The same for the same size and seed.
inline Bytes noise(size_t size, uint64_t seed = 0) {
  Bytes bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<uint8_t>(hash_of(seed, i));
  return bytes;
}

}  // namespace ferry::testing
