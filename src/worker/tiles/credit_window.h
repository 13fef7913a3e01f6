#pragma once

#include "worker/tiles/pool_share.h"

namespace ferry {

// How much credit a home may have out. Most credit never becomes a ray, and most rays never come
// back to wait, so a home with little memory lets out more than it could store. How much more is
// safe depends on the scene and the farm, and is found as TCP finds its window. A round ends when
// as much credit has come home as the window allowed. The window
// - begins at what the home can store, and doubles each round until its memory is first crowded;
// - is halved, once a round, when deferred rays crowd that memory, which is before any must be
// shed;
// - grows by an eighth in each round without that.
class CreditWindow {
 public:
  CreditWindow(uint64_t storable, uint64_t most)
      : most_(most), storable_(min(storable, most)), size_(storable_), left_in_round_(size_) {}

  uint64_t size() const { return size_; }
  uint64_t most() const { return most_; }

  // How much more credit one of `jobs` jobs may take. After a cut, a job that is blocked may hold
  // more than the whole window. So each of the others can have its share all the same. A job
  // that `is_spared`, as a draft should be from a congested final, has its share of what can be
  // stored at least.
  uint64_t room(PoolUse use, uint64_t jobs, bool is_spared) const {
    const uint64_t shared = is_spared && jobs > 1 ? max(size_, storable_) : size_;
    const uint64_t share = divide_up(shared, max<uint64_t>(jobs, 1));
    return min(room_or_footing(most_, use, jobs),
               max(room_in_pool(size_, use, jobs), share - min(share, use.own)));
  }

  // Long paths may have thousands of rays for each credit, so they can cut it to a single path.
  void note_crowding(uint64_t credit_out, bool by_long_paths = false) {
    if (is_cut_) return;
    is_cut_ = true;
    has_been_cut_ = true;
    const uint64_t least = by_long_paths ? 1 : divide_up<uint64_t>(most_, kMostOverLeast);
    size_ = max(min(size_, credit_out) / 2, min(size_, least));
    left_in_round_ = credit_out;
  }

  void note_return(uint64_t credit) {
    left_in_round_ -= min(left_in_round_, credit);
    if (left_in_round_ > 0) return;
    if (!is_cut_)
      size_ = min(most_, size_ + (has_been_cut_ ? divide_up<uint64_t>(size_, 8) : size_));
    is_cut_ = false;
    left_in_round_ = size_;
  }

 private:
  // This undoes the overcommitment even for rays that carry instances, which are six times as big.
  static constexpr uint64_t kMostOverLeast = 64;

  uint64_t most_;
  uint64_t storable_;
  uint64_t size_;
  uint64_t left_in_round_;
  bool is_cut_ = false;  // In this round.
  bool has_been_cut_ = false;
};

}  // namespace ferry
