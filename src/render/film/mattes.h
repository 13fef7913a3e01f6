#pragma once

#include <span>
#include <vector>

#include "base/math/pixel.h"
#include "base/name_id.h"

namespace ferry {

// How many of each pixel's samples first saw each object: what a Cryptomatte is developed from.
//
// Counts add up in any order, as sums do. But a pixel may see any number of objects, so after each
// round of samples it forgets all but those seen most. Rounds end at the same counts for everyone,
// so what is forgotten is the same too.
class Mattes {
 public:
  static constexpr uint32_t kSamplesInARound = 32;
  static constexpr uint32_t kRemembered = 16;

  struct Cover {
    Pixel pixel;
    NameId object = 0;
    uint32_t samples = 0;

    friend bool operator==(const Cover&, const Cover&) = default;
  };

  // The most objects that a pixel has at the end of any unit of a frame with so many samples.
  static constexpr uint32_t most_covers(uint32_t samples) {
    return samples < kSamplesInARound ? samples : kRemembered + samples % kSamplesInARound;
  }

  void add(const Cover& cover);
  // Ends a round. Call it when the mattes have exactly the samples [0, end) of every pixel.
  void settle(uint32_t end);

  bool empty() const { return covers_.empty(); }

  // In rows, and within a pixel the most seen first. Equal counts give equal lists.
  std::vector<Cover> ranked() const;

 private:
  static constexpr size_t kLeastToMerge = 256;

  std::vector<Cover> covers_;  // A pixel and object may come more than once.
  size_t merge_at_ = kLeastToMerge;
};

}  // namespace ferry
