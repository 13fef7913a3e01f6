#pragma once

#include <chrono>
#include <memory>
#include <string_view>

#include "base/units.h"

namespace ferry {

// Writes lines to a file descriptor from a thread of its own, so that a log on a hung disk, or a
// pipe that nobody reads, blocks no caller. Safe on any thread.
class LogWriter {
 public:
  static constexpr size_t kMaxQueuedBytes = 64 * kKilobyte;
  static constexpr std::chrono::milliseconds kFlushTimeout{500};

  explicit LogWriter(int descriptor);
  // Flushes. A thread that is stuck in a write is left behind.
  ~LogWriter();

  // Never blocks. Returns false, and drops the line, if the queue is full.
  bool write(std::string_view line);
  // Waits until every line has been written, for kFlushTimeout at most.
  void flush();

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;  // Shared with the thread.
};

}  // namespace ferry
