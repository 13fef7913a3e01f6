#pragma once

#include <set>

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// Tracks the shots of the jobs that the farm keeps, and the images that those shots brought. Each
// is on the disks of two workers, and other workers have it only in memory while they trace its
// job. The store counts their bytes, and has lost copies replaced. Jobs that share a blob share its
// copies.
class ShotStore {
 public:
  ShotStore(LeaderContext& context, const Membership& membership, const BlobDirectory& directory)
      : context_(context), membership_(membership), directory_(directory) {}

  void add(const pb::JobRecord& job);
  void remove(const pb::JobRecord& job);

  // This and the next two count the bytes of one copy.
  uint64_t bytes() const { return bytes_; }
  // The bytes that a new job would add.
  uint64_t bytes_wanted_by(const pb::JobRecord& job) const;
  // A blob is charged to the newest job that has it, which is likely to be the last to expire.
  uint64_t bytes_charged_to(const pb::JobRecord& job) const;

  // Call it once a tick. It checks the copies of the next few blobs.
  void review(const std::function<bool(uint32_t job)>& is_unfinished);
  // Has one more copy made of any blob, unless that is under way already. A large one waits for
  // room beyond that of the accepted jobs, unless it `is_needed` by one of them.
  void repair(const pb::BlobRef& blob, bool is_needed = false);
  // Whether the worker may be about to gain a copy that the directory does not list yet.
  bool is_copying_to(WorkerNumber worker) const;

 private:
  struct Blob {
    uint64_t bytes = 0;
    std::set<std::pair<uint32_t, uint32_t>> jobs;  // Their places and numbers.
  };
  struct Copy {
    WorkerNumber to;
    uint64_t bytes;
  };

  bool may_copy(const pb::BlobRef& blob, WorkerNumber worker, bool is_needed) const;

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  std::map<BlobId, Blob> blobs_;
  uint64_t bytes_ = 0;
  BlobId reviewed_to_;
  Instant next_round_;
  std::map<BlobId, Copy> being_copied_;
  Lifetime lifetime_;
};

}  // namespace ferry
