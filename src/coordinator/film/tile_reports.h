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
    // Some tile that is not lost has too few copies, or a state other than the recorded one.
    bool needs_repair = false;
  };

  // Takes the place of the worker's last report. True if the states differ from that one's.
  bool hear(WorkerNumber worker, const pb::JobReport& report);
  // Calls back with each worker's last report, which has only the states.
  void replay(const std::function<void(WorkerNumber, const pb::JobReport&)>& hear) const;
  size_t count_on(WorkerNumber worker) const;

  // Takes time in proportion to the states. A worker that is briefly down still counts as a copy,
  // unless some worker is leaving and needs to know that it may.
  Findings audit(std::span<const uint32_t> recorded, const Membership& membership) const;

 private:
  struct Extent {
    uint32_t offset = 0;
    uint32_t size = 0;
  };

  ByteView packed(WorkerNumber worker) const;
  void compact();

  Bytes log_;                   // Reports are appended, and replaced ones dropped now and then.
  std::vector<Extent> latest_;  // By worker.
  size_t live_bytes_ = 0;
};

}  // namespace ferry
