#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace ferry {

// Calls `work` with each index below `count`, in order, on up to `lanes` threads. It is for work
// that mostly waits, so the number of cores has no say. An exception stops it, and is thrown here.
inline void side_by_side(size_t count, size_t lanes, const std::function<void(size_t)>& work) {
  std::atomic<size_t> next = 0;
  const auto run_lane = [&] {
    try {
      for (size_t index = next++; index < count; index = next++) work(index);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> running;
  while (running.size() < std::min(lanes, count)) {
    running.push_back(std::async(std::launch::async, run_lane));
  }
  for (std::future<void>& lane : running) lane.get();
}

}  // namespace ferry
