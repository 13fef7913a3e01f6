#pragma once

#include <unordered_map>

#include "base/hash.h"

namespace ferry::gltf {

// glTF refers to things by index, which any edit shifts, and names are optional and may repeat. So
// a key is a hash of what a thing is, and order counts only among things that are otherwise alike.
class UniqueKeys {
 public:
  // Never zero.
  uint64_t next(uint64_t description) { return hash_of(description, counts_[description]++) | 1; }

 private:
  std::unordered_map<uint64_t, uint64_t> counts_;
};

}  // namespace ferry::gltf
