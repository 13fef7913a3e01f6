#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace ferry {

// One worker's room for something, in any unit.
struct WorkerRoom {
  uint64_t domain = 0;
  double room = 0;
};

// Returns how much of each room can be used by things that have so many copies. These are on
// different workers, and in different failure domains as far as there are any, so a large disk is
// of use only as far as the others can match it.
std::vector<double> usable_rooms(std::span<const WorkerRoom> workers, size_t copies);

}  // namespace ferry
