#pragma once

#include <functional>
#include <span>

namespace ferry {

// The thing that has this key, among some that are sorted by their keys, or null. Unlike
// std::lower_bound it does not branch on a key, which would be mispredicted half of the time.
template <typename Thing, typename KeyOf = std::identity>
const Thing* find_sorted(std::span<const Thing> things, auto key, KeyOf key_of = {}) {
  if (things.empty()) return nullptr;
  const Thing* first = things.data();
  for (size_t count = things.size(); count > 1; count -= count / 2)
    first += count / 2 * size_t{std::invoke(key_of, first[count / 2]) <= key};
  return std::invoke(key_of, *first) == key ? first : nullptr;
}

}  // namespace ferry
