#pragma once

#include <vector>

#include "base/hash.h"

namespace ferry {

// Turns hashes of what things are into ids that are unique even for exact duplicates, and that
// edits elsewhere in a file very seldom change.
//
// A set of all ids would grow with the scene, so this is a Bloom filter. An id is given out only if
// the filter is sure that it is new; a false alarm just moves a thing on to its next choice.
class StableIds {
 public:
  // Never zero.
  uint64_t claim(uint64_t content_hash) {
    for (uint64_t choice = 0; choice < kChoices; ++choice) {
      const uint64_t id = hash_of(content_hash, choice);
      if (id != 0 && insert(id)) return id;
    }
    return hash_of(content_hash, kChoices + numbered_++) | 1;
  }

 private:
  static constexpr uint64_t kChoices = 4;
  static constexpr size_t kWords = 1 << 18;

  bool insert(uint64_t id) {
    uint64_t& word = filter_[id % kWords];
    const auto bit = [id](int shift) { return uint64_t{1} << (id >> shift & 63); };
    const uint64_t before = word;
    word |= bit(40) | bit(46) | bit(52) | bit(58);
    return word != before;
  }

  std::vector<uint64_t> filter_ = std::vector<uint64_t>(kWords);
  uint64_t numbered_ = 0;
};

}  // namespace ferry
