#pragma once

#include "base/system/scratch.h"
#include "scene/scene_map.h"

namespace ferry {

// The set of sites that one ray has met. For the few that most rays meet, a lookup has no branch.
class SiteSet {
 public:
  void clear() { size_ = 0; }
  size_t size() const { return size_; }

  // Returns false if the site was already in the set.
  bool insert(Site site) {
    const size_t size = size_;
    if (size == sites_.size()) [[unlikely]]
      sites_.grow();
    const auto places_from = [&](size_t first) {
      return mask_of(_mm256_cmpeq_epi32(load_words(&sites_[first]),
                                        _mm256_set1_epi32(static_cast<int>(site))));
    };
    uint32_t found = 0;
    size_t first = 0;
    for (; first + kScan < size; first += kScan) found |= places_from(first);
    found |= _bzhi_u32(places_from(first), size - first);
    sites_[size] = site;
    size_ = size + (found == 0 ? 1 : 0);
    return found == 0;
  }

 private:
  static constexpr size_t kScan = 8;

  size_t size_ = 0;
  Scratch<Site, 2 * kScan> sites_;
};

}  // namespace ferry
