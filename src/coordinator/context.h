#pragma once

#include "coordinator/api/logbook.h"
#include "coordinator/blobs/blob_holds.h"
#include "coordinator/election.h"
#include "protocol/terms.h"
#include "protocol/wire/endpoint.h"

namespace ferry {

// How long a worker may be down before its copies are made again elsewhere. Rays and tiles in
// progress never wait for this: they move at once.
inline constexpr Duration kRepairDelay = 10s;

// Names a scene or job that the farm does not have.
struct NotFound : BadInput {
  using BadInput::BadInput;
};

// Asks for a change to something that has been changed since the client looked.
struct Conflict : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// Asks for what the leader will know in a moment. Clients repeat such a request by themselves.
struct NotYetKnown : RefusedForNow {
  using RefusedForNow::RefusedForNow;
};

// What all the parts of a leader share, for one term.
struct LeaderContext {
  const CoordinatorOptions& options;
  Runtime& runtime;
  Endpoint& endpoint;
  Election& election;
  pb::FarmRecord farm;
  BlobHolds holds{[this] { return runtime.now(); }, options.keep_unused};

  // Each part of the plan carries the revision at which it last changed.
  uint64_t revision = 1;
  uint64_t urgent_revision = 1;   // The last that should not wait for a heartbeat.
  uint64_t catalog_revision = 1;  // Of the list of scenes.

  uint64_t last_ending_order = farm.kept_long_enough();

  // By worker: about how many bytes of regions it has been told to hold and has not yet reported.
  std::vector<int64_t> awaited_bytes = std::vector<int64_t>(kMaxWorkers);

  // How many blobs the leader has listed, located, held or judged. A test bounds it for each tick.
  uint64_t blob_steps = 0;

  Logbook logbook{runtime};

  uint64_t stamp() { return ++revision; }
  uint64_t stamp_urgent() { return urgent_revision = ++revision; }
};

inline constexpr const char* kFarmKey = "farm";

// The records whose keys start with `prefix`.
template <typename Record>
std::vector<Record> parse_records(const Election::Entries& entries, const std::string& prefix) {
  std::vector<Record> records;
  for (auto i = entries.lower_bound(prefix); i != entries.end() && i->first.starts_with(prefix);
       ++i) {
    const bool parsed = records.emplace_back().ParseFromString(i->second);
    FERRY_ASSERT(parsed);
  }
  return records;
}

}  // namespace ferry
