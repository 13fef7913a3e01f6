#pragma once

#include "coordinator/jobs/stage.h"

namespace ferry {

// The stage that comes before a large frame: a tiny, exact picture of the same shot, with one
// sample. It is a pure function of the job's record, and no promise covers it. So etcd has nothing
// of it, and each tile has one keeper, which shows the tile without waiting for its disk.
//
// On a cold farm the frame waits for its pilot, whose rays would otherwise queue behind the frame's
// copies. But the frame never depends on it: a pilot that fails or gets stuck is given up, and a
// tile that is lost once the pilot has stopped is not traced again.
class Pilot {
 public:
  // Returns null if the job's frame, whose bare shot is given, is to have no pilot.
  static std::unique_ptr<Pilot> make(LeaderContext& context, const Membership& membership,
                                     const RecordedJob& job, const Shot& frame);
  Pilot(LeaderContext& context, const Membership& membership, const RecordedJob& job,
        const Shot& shot);

  Stage& stage() { return stage_; }
  const Stage& stage() const { return stage_; }
  void hear(WorkerNumber worker, const pb::JobReport& report);
  // Shows the tiles that have been reported, and decides whether the frame is to wait any longer.
  void review();
  // Whether every tile can be fetched now.
  bool is_whole() const { return was_whole_ && stage_.film().lost_tiles().empty(); }
  bool is_worth_tracing() const { return !was_whole_ && !is_given_up_; }

 private:
  const Runtime& runtime_;
  Stage stage_;
  bool was_whole_ = false;
  bool is_given_up_ = false;
  // These two are for the time since it last began to be traced.
  Instant traced_since_ = runtime_.now();
  std::optional<Instant> last_tile_at_;
};

}  // namespace ferry
