#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Saves the blobs whose only copies are on workers that run but count as down, such as those in
// quarantine. Nobody fetches from such a worker, and it may be that only the leader can reach it.
// So the leader carries each blob to a worker that is up, and the usual repairs go on from there.
// It carries one chunk at a time, which keeps its loop free for heartbeats.
class BlobRescue {
 public:
  BlobRescue(LeaderContext& context, const Membership& membership, BlobDirectory& directory)
      : context_(context), membership_(membership), directory_(directory) {}

  // Call it once a tick.
  void review();
  // Whether the worker may be about to gain a copy that the directory does not list yet.
  bool is_copying_to(WorkerNumber worker) const { return worker == target_; }

 private:
  void find_stranded(const BlobDirectory::Workers& sources);
  void rescue_next();
  void carry(const pb::BlobRef& blob, WorkerNumber source);
  void give_up_on(WorkerNumber source, const std::string& why);

  LeaderContext& context_;
  const Membership& membership_;
  BlobDirectory& directory_;
  std::vector<Instant> out_since_;              // By worker: when it was last up, or did not run.
  std::vector<BlobLocations::Entry> stranded_;  // What is left of this round.
  WorkerNumber target_ = kNoWorker;
  Instant next_round_;
  Lifetime lifetime_;
};

}  // namespace ferry
