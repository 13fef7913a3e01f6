#pragma once

#include <filesystem>
#include <mutex>

#include "store/call_timer.h"
#include "store/disk.h"

namespace ferry {

// Reads many small pieces past the page cache, and hands them to the device together (Linux's
// asynchronous I/O). That takes a fifth of the CPU time of reading them one by one. It is safe to
// share between threads.
class DirectReader {
 public:
  explicit DirectReader(CallTimer& timer) : timer_(timer) {}
  ~DirectReader();
  DirectReader(const DirectReader&) = delete;
  DirectReader& operator=(const DirectReader&) = delete;

  // As Disk::try_reading.
  void read(const std::filesystem::path& root, std::span<Disk::Piece> pieces);

 private:
  struct Run;

  void read_runs(const std::filesystem::path& root, std::span<const Run> runs);

  CallTimer& timer_;
  std::mutex mutex_;
  unsigned long queue_ = 0;  // The kernel's, made when it is first needed.
};

}  // namespace ferry
