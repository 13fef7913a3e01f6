#pragma once

#include "base/system/scratch.h"
#include "geometry/bvh.h"

namespace ferry {

// A ray's BVH traversal stack, with the nearest entry on top. No step branches on what the ray
// meets, so that a CPU can overlap the steps of different rays. See journal/many-rays-at-once.md.
class BvhWalk {
 public:
  // Neither a node nor a leaf: its count is more than any leaf's.
  static constexpr BvhLink kEnd = {15};

  void clear() { size_ = 0; }

  // Starts a tree. `pop` will give its root, and kEnd once the tree is done. The walk then goes on
  // with what was on the stack before, which may be part of one other tree.
  void begin_tree(bool is_empty) {
    const size_t size = make_room();
    keys_[size] = keys_[size + 1] = 0;
    links_[size] = kEnd.bits;
    links_[size + 1] = 0;
    size_ = size + (is_empty ? 1 : 2);
  }

  // Adds a link that `cut_at` never forgets.
  void push(BvhLink link) {
    const size_t size = make_room();
    keys_[size] = 0;
    links_[size] = link.bits;
    size_ = size + 1;
  }

  BvhLink pop() { return {links_[--size_]}; }
  // The distance at which the ray enters the link that was just popped, or a little less.
  float last_entry() { return std::bit_cast<float>(keys_[size_] & ~kLaneBits); }

  // Pushes the children that the ray enters, sorted by distance. Their links may be any words.
  void open(const CrossedChildren& crossed) {
    const size_t size = make_room();
    const __m256i entries =
        _mm256_andnot_si256(_mm256_set1_epi32(kLaneBits), _mm256_castps_si256(crossed.entries));
    const __m256i keys =
        sorted_down(entries | _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7) | crossed.missed);
    uint32_t* const top_link = &links_[size];
    store_words(keys, &keys_[size]);
    store_words(_mm256_permutevar8x32_epi32(crossed.links, keys), top_link);
    size_ = size + std::popcount(crossed.mask());
  }

  // Pushes them in a given order instead. Each four bits of `order` name a lane, and the highest is
  // popped first.
  void open(const CrossedChildren& crossed, uint32_t order) {
    const size_t size = make_room();
    const __m256i lanes = _mm256_srlv_epi32(_mm256_set1_epi32(static_cast<int>(order)),
                                            _mm256_setr_epi32(0, 4, 8, 12, 16, 20, 24, 28));
    const uint32_t mask = mask_of(_mm256_permutevar8x32_epi32(crossed.missed, lanes)) ^ 0xff;
    const __m256i entered =
        _mm256_permutevar8x32_epi32(lanes, widen_bytes(kLanesOfMask[mask].data()));
    uint32_t* const top_link = &links_[size];
    store_words(_mm256_permutevar8x32_epi32(_mm256_castps_si256(crossed.entries), entered),
                &keys_[size]);
    store_words(_mm256_permutevar8x32_epi32(crossed.links, entered), top_link);
    size_ = size + std::popcount(mask);
  }

  // Removes the entries that the ray enters only after `limit`, which must not be negative.
  void cut_at(float limit) {
    const __m256i last_key = _mm256_set1_epi32(std::bit_cast<int32_t>(limit) | kLaneBits);
    const size_t size = size_;
    size_t kept = 0;
    for (size_t first = 0; first < size; first += 8) {
      const __m256i keys = load_words(&keys_[first]);
      const __m256i links = load_words(&links_[first]);
      const uint32_t mask =
          _bzhi_u32(~mask_of(_mm256_cmpgt_epi32(keys, last_key)), min<uint32_t>(size - first, 8));
      store_lanes(keys, mask, &keys_[kept]);
      kept += store_lanes(links, mask, &links_[kept]);
    }
    size_ = kept;
  }

 private:
  // A key is the bits of an entry distance. The last three may hold the child's lane instead.
  static constexpr int kLaneBits = 7;

  // Makes room for eight more entries, and returns the size. The trees' depth bounds the size.
  size_t make_room() {
    if (size_ + 8 > links_.size()) [[unlikely]] {
      links_.grow();
      keys_.grow();
    }
    return size_;
  }

  size_t size_ = 0;
  Scratch<uint32_t, 32> links_;
  Scratch<uint32_t, 32> keys_;
};

}  // namespace ferry
