#pragma once

#include <algorithm>
#include <span>

#include "shading/shot/shot.h"

namespace ferry {

// The number of a list of objects that lights are linked to. Zero is for lights that have no list.
using LinkSet = uint8_t;
// Some LinkSets, in as many bits as a ray has room for.
using LinkMask = uint16_t;

// Zero for a light that has no list, so that no mask can exclude it.
constexpr LinkMask mask_of(LinkSet set) { return static_cast<LinkMask>(1U << set >> 1); }

// The different lists that a shot's lights have under one key, in the order of their first use.
// Any number of lights may share one.
class LinkSets {
 public:
  using Key = std::optional<ObjectPatterns> Light::*;
  static constexpr size_t kMost = std::numeric_limits<LinkMask>::digits;

  // Stops at one more than `kMost`.
  LinkSets(std::span<const Light> lights, Key key) : key_(key) {
    for (const Light& light : lights) {
      if (light.*key && lists_.size() <= kMost && of(light) > lists_.size())
        lists_.push_back(*(light.*key));
    }
  }

  // The first is set 1.
  std::span<const ObjectPatterns> lists() const { return lists_; }
  LinkSet of(const Light& light) const {
    if (!(light.*key_)) return 0;
    return static_cast<LinkSet>(std::ranges::find(lists_, *(light.*key_)) - lists_.begin() + 1);
  }

 private:
  Key key_;
  std::vector<ObjectPatterns> lists_;
};

}  // namespace ferry
