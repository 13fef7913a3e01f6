#pragma once

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "bake/primitives/loose_brick.h"
#include "bake/primitives/loose_moving_triangle.h"
#include "bake/primitives/loose_segment.h"
#include "bake/primitives/loose_triangle.h"
#include "base/error.h"
#include "base/kinds.h"
#include "geometry/instance_number.h"
#include "geometry/moving_instance.h"

// The things that the baker deals into regions. It knows nothing of one but its box and its rank.
namespace ferry {

// Each has an `index`, a `material` and a `mesh`. CONTRIBUTING.md shows how to add a kind.
using LoosePrimitives = KindList<LooseTriangle, LooseSegment, LooseMovingTriangle, LooseBrick>;
using ItemKinds = LoosePrimitives::And<Instance>::And<MovingInstance>;

template <typename T>
concept LoosePrimitive = LoosePrimitives::kNumber<T> < LoosePrimitives::kCount;

template <typename T>
inline constexpr uint64_t kHeft = std::is_same_v<T, LooseBrick> ? kBrickHeft : 1;

// The size of the largest item that a scene may have, for each unit of its heft.
inline uint64_t most_item_bytes(bool has_motion) {
  uint64_t most = 0;
  ItemKinds::for_each([&]<typename T>() {
    constexpr bool kMoves =
        std::is_same_v<T, LooseMovingTriangle> || std::is_same_v<T, MovingInstance>;
    if (has_motion || !kMoves) most = max<uint64_t>(most, sizeof(T) / kHeft<T>);
  });
  return most;
}

// The index of a primitive that is named by its content. Its `mesh` is then a hash of that.
inline constexpr uint32_t kUnnumbered = ~0U;

inline Box box_of(const Instance& instance) { return instance.bounds; }

// A place in one fixed shuffle of all items. It hides the order in which they arrived, and the
// lowest ranks in any cell are a fair sample of it. It is odd only for a curve's segment.
template <LoosePrimitive T>
uint64_t rank_of(const T& primitive) {
  return (hash_of(triangle_id(0, primitive.mesh, primitive.index)) & ~uint64_t{1}) |
         uint64_t{std::is_same_v<T, LooseSegment>};
}
// An id that holds a number has too few bits left to tell all instances apart.
inline uint64_t rank_of(const Instance& instance) {
  const uint64_t rest =
      number_in(instance.id) ? hash_bytes(bytes_of(std::span(&instance.pose, 1))) : 0;
  return hash_of(instance.id, rest) & ~uint64_t{1};
}

// Things with one name are one thing, however often the source gives it. This sorts them by name.
template <typename T, typename Name>
void drop_copies(std::vector<T>& things, Name name) {
  std::ranges::sort(things, {}, name);
  const auto are_copies = [&](const T& a, const T& b) {
    return std::invoke(name, a) == std::invoke(name, b);
  };
  things.erase(std::unique(things.begin(), things.end(), are_copies), things.end());
}

// Adds to a cell's items within the room that was reserved for them, which copies do not use up.
template <typename T>
void collect(std::vector<T>& items, std::span<const T> more) {
  for (const T& item : more) {
    if (items.size() == items.capacity()) {
      drop_copies(items, [](const T& each) { return rank_of(each); });
      if (items.size() >= items.capacity() - items.capacity() / 16)
        throw BadInput("a cell has more in it than there was said to be");
    }
    items.push_back(item);
  }
}
// The room that `collect` needs for `count` items, of which only so many are not copies.
inline uint64_t room_to_collect(uint64_t count, uint64_t most_distinct) {
  return min(count, most_distinct + most_distinct / 8 + 1);
}

// For each of ItemKinds.
struct ItemCounts {
  template <typename T>
  uint64_t& of() {
    return each[ItemKinds::kNumber<T>];
  }
  uint64_t instances() const {
    return std::reduce(each.begin() + LoosePrimitives::kCount, each.end());
  }
  bool any_moves() const {
    return each[ItemKinds::kNumber<LooseMovingTriangle>] +
               each[ItemKinds::kNumber<MovingInstance>] >
           0;
  }
  uint64_t primitives() const { return total() - instances(); }
  uint64_t total() const { return std::reduce(each.begin(), each.end()); }
  uint64_t bricks() const { return each[ItemKinds::kNumber<LooseBrick>]; }
  // Of each. Bricks share no space with other items.
  uint64_t heft() const { return bricks() > 0 ? kBrickHeft : 1; }
  bool operator==(const ItemCounts&) const = default;

  std::array<uint64_t, ItemKinds::kCount> each{};
};

template <typename T>
using ItemList = std::vector<T>;
// They are numbered through, kind after kind.
using Items = ItemKinds::Each<ItemList>;

inline uint64_t heft_of(const Items& items) {
  return items.of<LooseBrick>().size() == items.size() ? kBrickHeft : 1;
}

}  // namespace ferry
