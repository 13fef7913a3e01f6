#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/stored/store_collector.h"

namespace ferry {

// Has each blob that is wanted in the store put there by one of the workers that have it.
class StoreFiller {
 public:
  StoreFiller(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
              StoreCollector& collector)
      : context_(context), membership_(membership), directory_(directory), collector_(collector) {}

  // Call it once a tick.
  void review();

 private:
  // The blobs that one worker is to put.
  struct Line {
    std::set<BlobId> ordered;
    std::deque<BlobId> waiting;
    Instant next_call;
  };

  void assign(const BlobId& id);
  void call(WorkerNumber worker, Line& line);
  void hear(WorkerNumber worker, const pb::Response& response);
  void give_up(auto& ids);

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  StoreCollector& collector_;
  std::map<WorkerNumber, Line> lines_;
  Lifetime lifetime_;
};

}  // namespace ferry
