#pragma once

#include "coordinator/config/timing.h"
#include "coordinator/membership/quarantine.h"
#include "coordinator/membership/standing.h"
#include "protocol/control.pb.h"
#include "protocol/memory_budget.h"

namespace ferry {

// What the leader knows of one worker.
struct Member {
  pb::WorkerRecord record;
  bool recorded = false;  // Whether etcd has this session.
  Standing standing = Standing::kSilent;
  Instant last_heard;
  Instant last_in_touch;  // When it last had a plan from this leader.
  Instant down_since;
  Duration long_silence{};  // The longest that it has lately come out of, and when.
  Instant long_silence_ended{};
  Instant last_probed{};
  bool probed = false;   // Whether it has been probed since it was last heard.
  bool is_gone = false;  // Whether that probe found its process gone.
  bool said_goodbye = false;
  bool has_notice =
      false;  // It is about to be stopped, whether or not it has handed anything over.
  bool is_released = false;   // It has notice, and only the store can inherit from it.
  bool is_given_up = false;   // Its copies are to be made again elsewhere.
  bool was_ever_led = false;  // A plan of some leader has reached this process.
  std::optional<Instant>
      rivalled_at;  // When another address asked for its name, if not yet reported.
  // The leader's link to it has broken, and no plan has reached it since. Its plans are padded
  // meanwhile, so that a link which carries only small packets leaves it down.
  bool link_is_suspect = false;
  Instant last_padded;
  std::vector<uint64_t> former_incarnations;
  Instant last_restart;
  uint32_t quick_restarts = 0;  // How many it has had in a row, each soon after the last.
  bool is_straggler = false;
  std::string hindrance;  // Why it gets nowhere with some job, if it does.

  uint64_t blob_changes = 0;
  pb::DiskUse disk_use;
  std::map<uint64_t, uint64_t> charged_bytes{};  // By the hash of an artist's name.
  bool cannot_write = false;
  bool has_unreadable_tiles = false;
  std::string store_trouble;
  bool cannot_read_store = false;
  bool lacks_the_store = false;
  Instant puts_astray_until;  // See PutCheck.
  Duration disk_wait{};
  Duration recent_disk_wait{};
  bool disk_rests = false;
  bool disk_hangs = false;
  pb::ProcessMetrics metrics;
  double clock_offset = 0;
  std::string machine;
  uint64_t volume = 0;
  std::map<WorkerNumber, Instant> unreachable;  // The peers that it cannot reach, and since when.
  std::optional<Quarantine> quarantine;
  // A worker in quarantine is handing over its last copies, and this one could not fetch them.
  bool is_no_heir = false;

  // While the worker is leaving or released: why the farm still needs it, or an empty string once
  // it may go. It has no value until the Drainer has looked.
  std::optional<std::string> needed_for;
  // The StoreCatalog::Look at which it began to leave. It leaves to the store only what has been
  // seen there since.
  uint64_t departure = 0;

  std::optional<pb::Peer> listing;  // Its entry in the list of live workers.
  uint64_t listing_revision = 0;    // When that entry last changed.

  // The state of its exchange of heartbeats and plans with this leader.
  uint64_t reported = 0;            // The sequence number of the last reports taken from it.
  uint32_t unreported_below = ~0U;  // It has yet to report on some jobs below this number.
  uint64_t sent = 0;                // The revision of the last plan sent to it.
  uint64_t expected = 0;            // The revision that its next heartbeat should show.

  bool is_up() const { return standing >= Standing::kLeaving; }
  // Both are about this leader's term. A survivor's process was running before it began.
  bool is_unheard() const { return last_heard == Instant{}; }
  bool is_a_survivor() const { return !is_unheard() && last_restart == Instant{}; }
  // From its third restart in a row, until it has lasted.
  bool keeps_crashing(Instant now) const {
    return quick_restarts >= 3 && now - last_restart < kReliefTime;
  }
  bool has(Quarantine::Cause cause) const { return quarantine && quarantine->cause == cause; }
  bool lags() const { return quarantine && !has(pb::WorkerInfo::CUT); }
  bool is_in_service() const { return is_up() && !quarantine; }
  bool may_go() const { return needed_for && needed_for->empty(); }
  bool is_drained() const { return may_go() && !has_notice && record.draining(); }
  // Whether it is to leave, as far as the farm can spare it.
  bool is_unwanted() const { return record.draining() || lags(); }
  bool can_inherit() const { return is_up() && !cannot_write && !has_notice; }
  WorkerNumber number() const { return static_cast<WorkerNumber>(record.number()); }
  MemoryBudget budget() const { return {record.memory(), record.threads()}; }
};

}  // namespace ferry
