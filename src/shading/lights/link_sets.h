#pragma once

#include <map>
#include <span>

#include "shading/shot/shot.h"

namespace ferry {

// The number of a list of objects that lights are linked to. Zero is for lights that have no list.
using LinkSet = uint16_t;
// The number of a class of objects, all of which the same sets lack. No set lacks those of class
// zero. A ray carries this, however many sets there are.
using LinkClass = uint16_t;

// Some LinkSets, as a view of one bit for each.
struct LinkMask {
  bool has(LinkSet set) const {
    return set / 64 < words.size() && (words[set / 64] >> set % 64 & 1) != 0;
  }

  std::span<const uint64_t> words;
};

// The different lists that a shot's lights have under one key, in the order of their first use.
// Any number of lights may share one.
class LinkSets {
 public:
  using Key = std::optional<ObjectPatterns> Light::*;
  static constexpr size_t kMost = 4096;

  // The lights must outlive it. It stops at one more than `kMost`.
  LinkSets(std::span<const Light> lights, Key key);

  // The first is set 1.
  std::span<const ObjectPatterns* const> lists() const { return lists_; }
  LinkSet of(const Light& light) const { return light.*key_ ? sets_.at(*(light.*key_)) : 0; }

 private:
  Key key_;
  std::vector<const ObjectPatterns*> lists_;
  std::map<std::reference_wrapper<const ObjectPatterns>, LinkSet, std::less<ObjectPatterns>> sets_;
};

// Which sets lack each class of objects. See journal/linking.md.
class LinkTable {
 public:
  // The most bits that it may have: one for each set and class.
  static constexpr size_t kMostBits = size_t{1} << 25;

  static size_t most_classes(size_t lists) {
    return min<size_t>(kMostBits / max<size_t>(lists, 1), 0xffff);
  }
  // With what each list takes elsewhere in a frame: a tree of lights, or a filter.
  static size_t most_bytes(size_t lists) {
    const size_t classes = min(most_classes(lists), size_t{1} << min<size_t>(lists, 16));
    return lists == 0 ? 0 : classes * (lists / 64 + 1) * sizeof(uint64_t) + lists * 512;
  }

  // It starts with class zero alone.
  explicit LinkTable(size_t lists = 0) : set_count_(lists + 1), bits_(width()) {}

  LinkSet set_count() const { return static_cast<LinkSet>(set_count_); }  // With set zero.
  size_t class_count() const { return bits_.size() / width(); }
  LinkMask lacking(uint32_t objects) const {
    return {std::span(bits_).subspan(objects * width(), width())};
  }

  // Adds a class that is like another. Throws BadInput if there is no room.
  LinkClass copy(LinkClass original);
  void flip(LinkClass objects, LinkSet set) {
    bits_[objects * width() + set / 64] ^= uint64_t{1} << set % 64;
  }
  // The last class takes its number.
  void remove(LinkClass objects);

  size_t width() const { return divide_up<size_t>(set_count_, 64); }  // The words of a mask.

 private:
  size_t set_count_;
  std::vector<uint64_t> bits_;
};

}  // namespace ferry
