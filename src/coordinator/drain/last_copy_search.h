#pragma once

#include "coordinator/board/job_board.h"
#include "coordinator/stored/store_search.h"

namespace ferry {

// Looks in the store for just those blobs and images that departing workers would leave to it. The
// store may have lost any of them unnoticed, as in a failover to a replica that lags.
//
// It only brings the catalog up to date. What has not been seen keeps its worker waiting, and what
// is missing is stored again or handed over by the usual repairs. A slow search could outlast a
// notice, so after a few seconds the store counts as out of reach, and the handover begins too.
class LastCopySearch {
 public:
  LastCopySearch(LeaderContext& context, const Membership& membership, BlobCopier& blobs,
                 JobBoard& board)
      : context_(context), membership_(membership), blobs_(blobs), board_(board) {}

  // Call it once a tick.
  void review();
  // Finds the images to look for. It visits every job for each of these workers.
  void choose_images(std::span<const WorkerNumber> departing);

 private:
  void list(Job& job);

  LeaderContext& context_;
  const Membership& membership_;
  BlobCopier& blobs_;
  JobBoard& board_;
  StoreSearch store_search_{context_};
  std::vector<uint32_t> unlisted_;            // Jobs' numbers. The newest is last.
  std::map<uint32_t, StoredImage> listings_;  // Of jobs that are closed, by number.
  Instant last_in_time_;                      // When no worker with notice waited for a search.
};

}  // namespace ferry
