#pragma once

#include <deque>

#include "base/units.h"
#include "protocol/wire/endpoint.h"
#include "store/disk.h"

namespace ferry {

// Keeps the latest of the RecordCopies that leaders have sent to this worker, which outlast an etcd
// that goes back in time. Those that arrive while one file is being synced go into the next
// together. Nothing else can free them, so they take only a share of the room that is left on the
// disk. See coordinator/common/history.h.
class RecordLog {
 public:
  static constexpr uint64_t kMaxBytes = 64 * kMegabyte;

  // Blocks, to list the files.
  RecordLog(Runtime& runtime, Disk& disk, uint64_t max_bytes = kMaxBytes);

  void keep(const pb::RecordCopies& copies, Endpoint::Respond respond);
  // A file that is damaged is left out, since other workers have its copies.
  void read(uint64_t from, const Endpoint::Respond& respond) const;
  void describe(pb::Heartbeat& heartbeat) const;

 private:
  struct File {
    std::string name() const;

    uint64_t number = 0;
    uint64_t farm = 0;
    uint64_t newest_serial = 0;  // In this file, or in an earlier one of the same farm.
    uint64_t bytes = 0;
  };

  void add(File file);
  void write_next();
  void drop_oldest(uint64_t free_bytes);

  Runtime& runtime_;
  Disk& disk_;
  const uint64_t max_bytes_;
  std::deque<File> files_;  // The oldest first.
  uint64_t bytes_ = 0;
  pb::RecordCopies waiting_;
  std::vector<Endpoint::Respond> waiters_;
  bool is_writing_ = false;
};

}  // namespace ferry
