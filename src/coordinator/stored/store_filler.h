#pragma once

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/stored/put_check.h"
#include "coordinator/stored/store_collector.h"
#include "protocol/stored/store_window.h"

namespace ferry {

// Has each blob that is wanted in the store put there by one of the workers that have it.
//
// The whole farm has one window of lanes, each of which carries at most one part of a blob at a
// time. Each call gives a worker its share of them, and if they are too few the workers take turns.
class StoreFiller {
 public:
  StoreFiller(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
              StoreCollector& collector, PutCheck& put_check)
      : context_(context),
        membership_(membership),
        directory_(directory),
        collector_(collector),
        put_check_(put_check) {}

  // Call it once a tick.
  void review();

 private:
  // The blobs that one worker is to put.
  struct Line {
    std::set<BlobId> ordered;
    std::deque<BlobId> waiting;
    // It says that it has put these, in this session. They go by the volume that took them.
    std::map<uint64_t, std::vector<StoredBlob>> unchecked;
    uint32_t session = 0;
    Instant next_call;
    uint32_t granted = 0;  // The lanes that the last call gave it.
    uint32_t held = 0;     // Those, or any more that its earlier uploads may still fill.
  };

  void assign(const BlobId& id);
  void set_lanes(Line& line, uint32_t granted, uint32_t held);
  uint32_t lanes_for(const Line& line) const;
  void call(WorkerNumber worker, Line& line);
  void hear(WorkerNumber worker, const pb::Response& response);
  void check(WorkerNumber worker, Line& line, uint64_t volume);
  void give_up(auto& ids);

  LeaderContext& context_;
  const Membership& membership_;
  const BlobDirectory& directory_;
  StoreCollector& collector_;
  PutCheck& put_check_;
  std::map<WorkerNumber, Line> lines_;
  StoreWindow window_{{.least = 4, .first = 16, .most = 256}};
  uint32_t granted_ = 0;  // This and the next are sums over the lines.
  uint32_t held_ = 0;
  uint32_t busy_lines_ = 0;
  WorkerNumber last_let_in_ = 0;
  Instant last_check_;
  Lifetime lifetime_;
};

}  // namespace ferry
