#pragma once

#include "coordinator/membership/membership.h"

namespace ferry {

// The tile states that each worker last reported for one job, packed into about three bytes a
// state. This is all that the leader keeps of a finished image: a FilmLedger can be built from it
// again.
class TileReports {
 public:
  struct Findings {
    bool has_lost_tiles = false;
    bool has_spare_copies = false;
    bool has_leaving_tiles = false;  // Some tile is only on workers that are leaving.
    // Whether some surviving tile has too few copies, or a state other than the recorded one.
    bool needs_repair = false;
    // The fewest copies that any tile with samples has on workers that are up, and no more than the
    // farm keeps. Copies that share one of the farm's several failure domains count as one.
    uint32_t fewest_copies = 0;
  };

  // Replaces the worker's last report. Returns true if its states have changed.
  bool hear(WorkerNumber worker, const pb::JobReport& report);
  // Calls back with each worker's last report, which has only the states.
  void replay(const std::function<void(WorkerNumber, const pb::JobReport&)>& hear) const;
  size_t count_on(WorkerNumber worker) const;
  bool empty() const { return live_bytes_ == 0; }

  // Finds lost tiles and missing copies, in O(states). A briefly absent worker still counts as a
  // copy, except during a drain, which must know that the leaving worker is not needed.
  Findings audit(std::span<const uint32_t> recorded, const Membership& membership) const;

 private:
  struct Extent {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  ByteView packed(WorkerNumber worker) const;
  void compact();

  Bytes log_;                   // An append-only log of reports, which is compacted now and then.
  std::vector<Extent> latest_;  // By worker.
  size_t live_bytes_ = 0;
};

}  // namespace ferry
