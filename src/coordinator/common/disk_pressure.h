#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/math/math.h"
#include "coordinator/config/timing.h"

namespace ferry {

// Carries word of a lack of room from the parts of a leader that meet it to those that can delete
// something: Retention, SceneShelf and BlobGc. DiskLedger says how much room there is.
class DiskPressure {
 public:
  explicit DiskPressure(const Runtime& runtime) : runtime_(runtime) {}

  // Whether a shortage has just been noted, so that copies of what the store has should make way.
  bool is_short() const { return runtime_.now() - last_shortage_ < kReportingTime; }
  void note_shortage() { last_shortage_ = runtime_.now(); }
  // Notes that some copies are making way. No shortage is confirmed until the disks have had time
  // to show it.
  void note_eviction() { last_eviction_ = runtime_.now(); }
  Instant last_eviction() const { return last_eviction_; }
  // Does the work of DiskLedger::confirm_shortage, given when the oldest figure was measured.
  void confirm_shortage(const std::string& subject, Instant measured_at);

  // Notes that an accepted job cannot start for want of room. Whatever may be deleted makes way.
  void note_starving();
  bool is_starving() const { return runtime_.now() < last_starving_ + kReportingTime; }
  Duration time_starving() const {
    return is_starving() ? runtime_.now() - first_starving_ : Duration{};
  }

  // Asks for old images to make way, after a refusal for want of so many bytes on all the disks.
  void want(uint64_t bytes) { wanted_ = max(wanted_, bytes); }
  // Returns what has been wanted since the last call, beyond what absent workers will bring back.
  uint64_t take_wanted(uint64_t coming_back);
  // When that was last more than nothing.
  Instant last_lack() const { return last_lack_; }
  // The same for a lacking copy that no disk has room for.
  void want_for_a_repair(uint64_t bytes) { wanted_by_repairs_ = max(wanted_by_repairs_, bytes); }
  uint64_t take_wanted_by_repairs() { return std::exchange(wanted_by_repairs_, 0); }

 private:
  const Runtime& runtime_;
  Instant first_starving_;
  Instant last_starving_ = Instant::min();
  Instant last_shortage_;
  Instant last_eviction_;
  uint64_t wanted_ = 0;
  uint64_t wanted_by_repairs_ = 0;
  Instant last_lack_ = Instant::min();
  std::map<std::string, Instant> shortages_;  // When each was first seen.
};

}  // namespace ferry
