#include "coordinator/membership/quarantine.h"

#include "coordinator/config/timing.h"

namespace ferry {

// A worker that is cut off may reach no heir. It then goes out all the same, and the leader rescues
// its blobs (blobs/blob_copier.h).
void Quarantine::note_last_copies(size_t count, Instant now) {
  if (count != last_copies_) last_progress_ = now;
  const bool has_new_ones = count > last_copies_.value_or(0);
  last_copies_ = count;
  if (count == 0 || (cause == pb::WorkerInfo::CUT && now - last_progress_ >= kRepairDelay)) {
    recalled_at_.reset();
  } else if (has_new_ones && !recalled_at_) {
    recalled_at_ = now;
  }
}

}  // namespace ferry
