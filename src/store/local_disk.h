#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "base/system/file.h"
#include "store/call_timer.h"
#include "store/direct_reader.h"

namespace ferry {

// The Disk of a real process: a folder that it has to itself. Big and scattered reads bypass the
// page cache where the file system allows it. All else passes through it a megabyte at a time, and
// is dropped at once.
class LocalDisk final : public Disk {
 public:
  // Makes the folder if need be. Throws Failure if another LocalDisk has it, in any process.
  explicit LocalDisk(const std::filesystem::path& root);

  std::vector<Entry> list(const std::string& folder) const override;
  void read_at(const std::string& name, uint64_t offset, std::span<uint8_t> into) const override;
  void try_reading(std::span<Piece> pieces) const override;
  void write_at(const std::string& name, uint64_t offset, ByteView bytes) override;
  void commit(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  Space space() const override;
  std::chrono::microseconds longest_wait() const override { return timer_.longest_wait(); }
  uint64_t moved_bytes() const override { return moved_bytes_; }

 private:
  void flush(const std::string& name) override;
  // The path of a file whose folder is there, and will be after a power loss.
  std::filesystem::path prepare(const std::string& name);

  std::filesystem::path root_;
  File lock_;
  uint64_t volume_;
  mutable CallTimer timer_;
  mutable DirectReader direct_{timer_};
  mutable std::atomic<uint64_t> moved_bytes_ = 0;
  std::mutex mutex_;
  std::set<std::filesystem::path> durable_folders_;
};

}  // namespace ferry
