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

// Whether a pool is so full that `room_in_pool` may refuse a job.
constexpr bool is_crowded(uint64_t pool, uint64_t used) { return used >= pool - pool / 4; }

}  // namespace ferry
