#pragma once

#include "protocol/control.pb.h"
#include "protocol/memory_budget.h"
#include "runtime/runtime.h"

namespace ferry {

// What the leader knows of one worker.
struct Member {
  pb::WorkerRecord record;
  bool recorded = false;  // etcd has this session.
  bool up = false;
  Instant last_heard;
  Instant last_in_touch;  // When it last had a plan from this leader.
  Instant down_since;
  bool probed = false;   // Both since it was last heard.
  bool is_gone = false;  // The probe did not find its process.
  bool said_goodbye = false;
  std::vector<uint64_t> former_incarnations;

  uint64_t free_bytes = 0;
  uint64_t volume = 0;
  uint64_t blob_changes = 0;
  pb::DiskUse disk_use;
  bool cannot_write = false;
  Duration disk_wait{};
  Duration recent_disk_wait{};
  bool disk_hangs = false;  // It is kept down, since any of its threads may be stuck.
  pb::ProcessMetrics metrics;
  double clock_offset = 0;
  std::vector<uint32_t> unreachable;
  std::vector<uint32_t> accusers;  // The other ends of the links for which it was last benched.
  Instant benched_until;

  // While it is leaving: what the farm still needs it for. Nothing until that has been looked
  // into.
  std::optional<std::string> needed_for;

  std::optional<pb::Peer> listing;  // In the live workers,
  uint64_t listing_revision = 0;    // and when that last changed.

  // Its talk with this leader.
  uint64_t reported = 0;            // The sequence number of its reports.
  uint32_t unreported_below = ~0U;  // It has yet to report on some jobs below this number.
  uint64_t sent = 0;                // The revision that it was last sent,
  uint64_t expected = 0;            // and that its next heartbeat should show.

  bool is_drained() const { return needed_for && needed_for->empty(); }
  MemoryBudget budget() const { return {record.memory(), record.threads()}; }
};

}  // namespace ferry
