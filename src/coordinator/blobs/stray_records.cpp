#include "coordinator/blobs/stray_records.h"

#include "coordinator/config/timing.h"
#include "coordinator/election/election.h"
#include "protocol/wire/bake_terms.h"

namespace ferry {
namespace {

constexpr size_t kMostRecords = 64;

}  // namespace

StrayRecords::StrayRecords(LeaderContext& context, const Election::Entries& entries)
    : context_(context), unread_(parse_records<pb::StraysRecord>(entries, kPrefix)) {
  for (const pb::StraysRecord& record : unread_)
    kept_.push_back({record.found(), context.clock.time_of(record.found())});
}

std::string StrayRecords::key_of(FarmClock::Reading found) {
  return fmt::format("{}{:016x}", kPrefix, found);
}

// A record outlasts its strays' time by as much again, so that some sweep finds them ripe.
void StrayRecords::review() {
  if (!unread_.empty()) {
    context_.holds.recall_strays(unpack_ids(unread_.back().ids()),
                                 context_.clock.time_of(unread_.back().found()));
    return unread_.pop_back();
  }
  if (kept_.empty() ||
      context_.runtime.now() - kept_.front().since < 2 * context_.options.keep_unused)
    return record_some();
  context_.history.write({{key_of(kept_.front().found), std::nullopt}});
  kept_.pop_front();
}

// Records that are not full come so seldom that they take at most half of the places.
void StrayRecords::record_some() {
  const Instant now = context_.runtime.now();
  const size_t count = context_.holds.new_strays();
  if (count == 0 || kept_.size() >= kMostRecords) return;
  waiting_since_ = std::min(waiting_since_, now);
  const Duration least_gap = 4 * context_.options.keep_unused / kMostRecords;
  const bool is_due = now - waiting_since_ >= kReportingTime &&
                      (kept_.empty() || now - kept_.back().since >= least_gap);
  if (count < BlobHolds::kMostNewStrays && !is_due) return;

  waiting_since_ = Instant::max();
  pb::StraysRecord record;
  record.set_found(context_.clock.read());
  record.set_ids(pack_ids(context_.holds.take_new_strays()));
  if (record.ids().empty()) return;
  kept_.push_back({record.found(), now});
  context_.clock.record();
  context_.history.write({{key_of(record.found()), record.SerializeAsString()}});
}

}  // namespace ferry
