#include "shading/shot/item_matching.h"

#include <algorithm>
#include <map>
#include <unordered_map>
#include <unordered_set>

namespace ferry {
namespace {

using Json = nlohmann::json;

// A value that more of the unmatched items have says nothing about which is which.
constexpr size_t kMostSharers = 16;

// 1 and 1.0 are equal, so they must hash alike, which they do not in the library's own hash.
size_t hash_of(const Json& value) {
  if (value.is_number()) return std::hash<double>()(value.get<double>());
  if (value.is_primitive()) return std::hash<Json>()(value);
  size_t hash = 0;
  for (const Json& part : value) hash = hash * 1'000'003 + hash_of(part);
  return hash;
}

size_t hash_of(const std::string& key, const Json& value) {
  return std::hash<std::string>()(key) ^ hash_of(value);
}

// How sure it is that one item is the other after an edit. Zero means that it is not.
size_t likeness(const Json& one, const Json& other) {
  if (member(one, "type") != member(other, "type") || member(one, "name") != member(other, "name"))
    return 0;
  size_t equal = 1;
  for (const auto& value : one.items())
    equal += member(other, value.key()) == value.value() ? 1 : 0;
  return equal;
}

class Matcher {
 public:
  Matcher(const Json& before, const Json& after)
      : before_(before), after_(after), matches_(before.size()), is_taken_(after.size()) {}

  ItemMatches match() && {
    match_equal_ends();
    match_equal_items();
    match_changed_items();
    return std::move(matches_);
  }

 private:
  void take(size_t old, size_t now) {
    matches_[old] = now;
    is_taken_[now] = true;
  }

  // So that of several equal items, each keeps its own side of an edit.
  void match_equal_ends() {
    size_t first = 0;
    size_t old = before_.size();
    size_t now = after_.size();
    for (; first < std::min(old, now) && before_[first] == after_[first]; ++first)
      take(first, first);
    while (first < std::min(old, now) && before_[--old] == after_[--now]) take(old, now);
  }

  void match_equal_items() {
    std::multimap<size_t, size_t> by_hash;
    for (size_t now = 0; now < after_.size(); ++now) {
      if (!is_taken_[now]) by_hash.emplace(hash_of(after_[now]), now);
    }
    for (size_t old = 0; old < before_.size(); ++old) {
      if (matches_[old]) continue;
      const auto found = by_hash.lower_bound(hash_of(before_[old]));
      if (found == by_hash.end() || before_[old] != after_[found->second]) continue;
      take(old, found->second);
      by_hash.erase(found);
    }
  }

  // The unmatched new items that have each value. One that a matched item has too, as its type or
  // its group often is, tells no item from another.
  std::unordered_map<size_t, std::vector<size_t>> sharers_of_values() const {
    std::unordered_map<size_t, std::vector<size_t>> sharers;
    std::unordered_set<size_t> common;
    for (size_t now = 0; now < after_.size(); ++now) {
      for (const auto& value : after_[now].items()) {
        const size_t hash = hash_of(value.key(), value.value());
        if (is_taken_[now]) {
          common.insert(hash);
        } else {
          sharers[hash].push_back(now);
        }
      }
    }
    for (const size_t hash : common) sharers.erase(hash);
    return sharers;
  }

  // The likeliest pairs go first, and of those the ones that have moved least.
  void match_changed_items() {
    auto sharers = sharers_of_values();
    std::vector<std::tuple<ptrdiff_t, size_t, size_t, size_t>> pairs;
    size_t place = 0;  // Where this item would be if it still followed the one before it.
    for (size_t old = 0; old < before_.size(); place = matches_[old].value_or(place) + 1, ++old) {
      if (matches_[old]) continue;
      const auto consider = [&](size_t now) {
        if (const auto like = static_cast<ptrdiff_t>(likeness(before_[old], after_[now])))
          pairs.emplace_back(-like, std::max(now, place) - std::min(now, place), old, now);
      };
      if (place < after_.size()) consider(place);
      for (const auto& value : before_[old].items()) {
        const std::vector<size_t>& others = sharers[hash_of(value.key(), value.value())];
        if (others.size() <= kMostSharers) std::ranges::for_each(others, consider);
      }
    }
    std::ranges::sort(pairs);
    for (const auto& [unlikeness, distance, old, now] : pairs) {
      if (!matches_[old] && !is_taken_[now]) take(old, now);
    }
  }

  const Json& before_;
  const Json& after_;
  ItemMatches matches_;
  std::vector<bool> is_taken_;
};

// The place of each item that has an id, or else a name, that no other has.
std::map<std::string, size_t> places_by_identity(const Json& items) {
  std::map<std::string, size_t> places;
  std::vector<std::string> shared = {""};
  for (size_t index = 0; index < items.size(); ++index) {
    const Json& identity = member(items[index], items[index].contains("id") ? "id" : "name");
    if (identity.is_string() && !places.emplace(identity, index).second) shared.push_back(identity);
  }
  for (const std::string& identity : shared) places.erase(identity);
  return places;
}

// `counts` says how many of the old items have each value.
bool is_surely_an_edit(const Json& old, const Json& now,
                       const std::unordered_map<size_t, size_t>& counts) {
  if (old.contains("id") && now.contains("id") && old["id"] != now["id"]) return false;
  size_t changed = 0;
  for (const auto& [key, value] : old.items()) {
    if (key == "type" || key == "name" || key == "id") continue;
    if (member(now, key) != value) {
      ++changed;
    } else if (counts.at(hash_of(key, value)) == 1) {
      return true;
    }
  }
  return changed <= 1;
}

}  // namespace

const Json& member(const Json& object, const std::string& key) {
  static const Json kNone;
  return object.contains(key) ? object[key] : kNone;
}

ItemMatches identify_items(const Json& before, const Json& after) {
  ItemMatches matches(before.size());
  std::vector<bool> is_taken(after.size());
  const std::map<std::string, size_t> places = places_by_identity(after);
  for (const auto& [identity, old] : places_by_identity(before)) {
    const auto now = places.find(identity);
    if (now == places.end() || member(before[old], "type") != member(after[now->second], "type"))
      continue;
    matches[old] = now->second;
    is_taken[now->second] = true;
  }
  std::unordered_map<size_t, size_t> counts;
  for (const Json& item : before) {
    for (const auto& value : item.items()) ++counts[hash_of(value.key(), value.value())];
  }
  const ItemMatches likely = match_items(before, after);
  for (size_t old = 0; old < before.size(); ++old) {
    const std::optional<size_t> now = likely[old];
    if (!matches[old] && now && !is_taken[*now] &&
        is_surely_an_edit(before[old], after[*now], counts))
      matches[old] = now;
  }
  return matches;
}

ItemMatches match_items(const Json& before, const Json& after) {
  return Matcher(before, after).match();
}

}  // namespace ferry
