#pragma once

#include <deque>

#include "simulator/disk_latency.h"
#include "simulator/ledger.h"
#include "simulator/timeline.h"
#include "store/disk.h"

namespace ferry::simulator {

// A disk in memory that keeps no promise beyond those of Disk, and tells the ledger of every copy
// that comes or goes.
class SimulatedDisk final : public Disk {
 public:
  struct File {
    std::shared_ptr<Bytes> content;  // Shared with snapshots, so never changed in place.
    bool synced = false;
    std::vector<Ledger::Item> items;  // None unless it is synced.
  };
  using Files = std::map<std::string, File>;

  SimulatedDisk(Timeline& timeline, Ledger& ledger, uint32_t number)
      : latency(timeline, number), timeline_(timeline), ledger_(ledger), number_(number) {}

  std::vector<Entry> list(const std::string& folder) const override;
  void read_at(const std::string& name, uint64_t offset, std::span<uint8_t> into) const override;
  void write_at(const std::string& name, uint64_t offset, ByteView bytes) override;
  void commit(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  Space space() const override;
  Duration longest_wait() const override { return latency.longest_wait(); }
  uint64_t moved_bytes() const override { return moved_bytes_; }

  const Files& files() const { return files_; }

  // Unsynced files vanish or are torn, and files that were removed lately may come back.
  void lose_power();
  // Puts back an old snapshot, or none at all.
  void replace_with(const Files& files);
  // Flips a bit of each file, or cuts it short, with this chance.
  void corrupt(float chance);
  // A write that would pass it fails.
  void set_capacity(uint64_t bytes) { capacity_ = bytes; }
  // From now on its files count against that disk's capacity. Neither disk may be moved afterwards.
  void share_volume_of(SimulatedDisk& host);
  uint64_t used_bytes() const;
  uint64_t free_bytes() const;
  void set_full(bool full) { full_ = full; }
  // Reads and writes fail, and the files are none the worse.
  void set_failing(bool failing) { failing_ = failing; }
  bool is_failing() const { return failing_; }
  // Writes succeed, but change a bit of what they are given.
  void set_garbling(bool garbling) { garbling_ = garbling; }
  bool refuses() const { return full_ || failing_; }
  bool is_sound() const { return !full_ && !failing_ && !garbling_ && latency.is_sound(); }

  // After this many more calls that would change it, the disk takes no more and calls `on_blown`,
  // which is to crash its process. So a crash can fall between any two calls of one task.
  void set_fuse(uint32_t calls, Runtime::Task on_blown);
  void clear_fuse() { fuse_.reset(); }

  mutable DiskLatency latency;

 private:
  struct Fuse {
    uint32_t calls;
    Runtime::Task on_blown;
  };

  bool takes_change();
  void place(const std::string& name, File file);
  void erase(const std::string& name);
  void damage(const std::string& name, File& file);

  Timeline& timeline_;
  Ledger& ledger_;
  const uint32_t number_;
  RandomStream random_ = timeline_.timing_stream(fmt::format("disk {}", number_));
  Files files_;
  std::deque<std::pair<std::string, File>> lately_removed_;
  std::optional<uint64_t> capacity_;
  const SimulatedDisk* host_ = nullptr;
  std::vector<const SimulatedDisk*> guests_;
  mutable uint64_t moved_bytes_ = 0;
  bool full_ = false;
  bool failing_ = false;
  bool garbling_ = false;
  std::optional<Fuse> fuse_;
};

}  // namespace ferry::simulator
