#include "client/outputs/writers_memory.h"

#include <algorithm>

#include "base/system/resources.h"

namespace ferry {

uint64_t WritersMemory::Share::change_to(uint64_t bytes) {
  give_back();
  std::unique_lock lock(memory_.mutex_);
  bytes = std::min(bytes, kMostBytesToFinish);
  Part& part = *std::ranges::lower_bound(memory_.parts_, bytes, {}, &Part::largest_need);
  part.line.push_back(this);
  memory_.changed_.wait(lock, [&] { return part.line.front() == this && part.free >= bytes; });
  part.line.pop_front();
  part.free -= bytes;
  part_ = &part;
  bytes_ = bytes;
  memory_.changed_.notify_all();
  return bytes;
}

// The allocator would keep a large writer's memory in that writer's own arena.
void WritersMemory::Share::give_back() {
  std::unique_lock lock(memory_.mutex_);
  Part* const part = std::exchange(part_, nullptr);
  const uint64_t bytes = std::exchange(bytes_, 0);
  if (part == nullptr) return;
  if (part == &memory_.parts_.back()) {
    lock.unlock();
    give_back_free_memory();
    lock.lock();
  }
  part->free += bytes;
  memory_.changed_.notify_all();
}

}  // namespace ferry
