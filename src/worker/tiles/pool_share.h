#pragma once

#include "base/math/math.h"

namespace ferry {

// How much of a fixed pool is in use, by one job and by all of them.
struct PoolUse {
  uint64_t own = 0;
  uint64_t all = 0;
};

// Returns how much more of a pool one job may take when `jobs` jobs share it. The last quarter of
// the pool is reserved for jobs that have less than an equal share. So a job that is alone can use
// it all, and a job that is blocked cannot block the others.
constexpr uint64_t room_in_pool(uint64_t pool, PoolUse use, uint64_t jobs) {
  const auto below = [](uint64_t limit, uint64_t used) { return limit - min(limit, used); };
  const uint64_t common = below(pool - pool / 4, use.all);
  const uint64_t reserved = below(divide_up(pool, max<uint64_t>(jobs, 1)), use.own);
  return min(max(common, reserved), below(pool, use.all));
}

// A job may have filled the pool while it was alone, and be blocked ever since. So the others
// always have a footing, which may take the pool a quarter over its size.
constexpr uint64_t with_footings(uint64_t pool, uint64_t jobs) {
  return jobs > 1 ? pool + pool / 4 : pool;
}
constexpr uint64_t room_or_footing(uint64_t pool, PoolUse use, uint64_t jobs) {
  const uint64_t most = with_footings(pool, jobs);
  const uint64_t footing = divide_up(most - pool, max<uint64_t>(jobs, 1));
  return max(room_in_pool(pool, use, jobs),
             min(footing - min(footing, use.own), most - min(most, use.all)));
}

// Whether a pool is so full that `room_in_pool` may refuse a job.
constexpr bool is_crowded(uint64_t pool, uint64_t used) { return used >= pool - pool / 4; }

}  // namespace ferry
