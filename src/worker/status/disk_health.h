#pragma once

#include <deque>
#include <set>

#include "store/tile_store.h"
#include "worker/common/context.h"

namespace ferry {

// What a worker tells the leader about its disk: how full it is, whether writes fail, and how long
// calls wait. It never blocks, so it goes on reporting while every other thread is stuck in a call.
//
// It probes the disk with a small file every few seconds, so that an idle disk's trouble is found
// and its speed can be compared with a suspect's. A troubled disk, which the leader gives no work,
// is probed every second until it has behaved for a while. On a big farm a slow probe is followed
// by a rest.
class DiskHealth {
 public:
  // The constructor blocks, to measure the free space.
  DiskHealth(const WorkerContext& context, Disk& disk, TileStore& tiles);

  void describe(pb::Heartbeat& heartbeat);
  // One write of the leader's trial of this disk.
  void serve(const pb::Ping& ping, const Endpoint::Respond& respond);

 private:
  struct Use {
    uint64_t blobs = 0;
    uint64_t tiles = 0;
  };

  void sample_wait();
  Duration recent_wait() const;
  bool has_failed_lately() const;
  void note_probe(bool failed);
  void spread_distrust();
  void rest_after_a_probe(Duration taken);
  void measure();

  const WorkerContext& context_;
  Disk& disk_;
  TileStore& tiles_;
  Disk::Space space_;
  Instant measured_at_;
  Use before_measuring_;
  uint64_t stored_when_measured_;
  std::atomic<uint64_t> temporary_bytes_ = 0;
  bool measuring_ = false;
  uint64_t measurements_ = 0;
  bool probe_failed_ = false;
  uint64_t write_failures_ = 0;
  uint64_t blob_losses_ = 0;
  uint64_t tile_losses_ = 0;
  Instant last_write_failure_;
  Instant next_probe_;
  Instant rests_until_;
  std::deque<Duration> waits_;  // The last few seconds' samples, the newest last.
  Instant sampled_at_;
  std::set<size_t> trial_writes_;  // The numbers of the files of those that are under way.
  Lifetime lifetime_;
};

}  // namespace ferry
