#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "protocol/outputs.h"

namespace ferry {

// The memory that all of a coordinator's writers share. Tiny, middling and large needs each have a
// part of their own, in which they are met in the order that they came. So a thumbnail never waits
// for a large frame, and no stream of small frames keeps a large one out.
class WritersMemory {
 private:
  struct Part;

 public:
  // What one writer holds. It is empty at first, and is given back at the end.
  class Share {
   public:
    explicit Share(WritersMemory& memory) : memory_(memory) {}
    Share(const Share&) = delete;
    ~Share() { give_back(); }

    // Gives back what it has, and waits for that many bytes, or for all that a need may have.
    // Returns how many it got. A writer never waits while it holds any, so none waits for ever.
    uint64_t change_to(uint64_t bytes);
    // Any thread may call it.
    void give_back();

   private:
    WritersMemory& memory_;
    Part* part_ = nullptr;
    uint64_t bytes_ = 0;
  };

 private:
  struct Part {
    uint64_t largest_need = 0;
    uint64_t free = 0;
    std::deque<const Share*> line;
  };

  std::mutex mutex_;
  std::condition_variable changed_;
  std::array<Part, 3> parts_{{{2 * kMegabyte, 16 * kMegabyte},
                              {32 * kMegabyte, 128 * kMegabyte},
                              {kMostBytesToFinish, kMostBytesToFinish}}};
};

}  // namespace ferry
