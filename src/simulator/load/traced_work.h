#pragma once

#include <cstdint>

namespace ferry::simulator {

// What one worker's tracers have done for one job. No role can see or change it.
struct TracedWork {
  void note_turn(double unix_seconds) {
    if (first_turn == 0) first_turn = unix_seconds;
    last_turn = unix_seconds;
  }

  double first_turn = 0;  // When it began.
  double last_turn = 0;
  uint64_t started_paths = 0;
  uint64_t guest_rays = 0;
  uint64_t cast_steps = 0;
  bool meets_impossible_rays = false;  // Set this to make every turn of a model fail.
};

// A turn wakes a thread whose caches are cold.
inline constexpr double kTurnMicroseconds = 60;

}  // namespace ferry::simulator
