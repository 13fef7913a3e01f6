#pragma once

#include <map>
#include <set>

#include "protocol/stored/store_link.h"
#include "protocol/stored/store_window.h"
#include "store/tile_store.h"
#include "worker/common/context.h"

namespace ferry {

// Puts in the store the final states of the tiles that the plan says to, in packs.
//
// A job is not done until its last pack is there, so that one must be small, and yet a frame should
// make few objects. So a pack leaves once it has as many tiles as this worker has still to finish.
class ImageWriter {
 public:
  // `on_stored` is called after each pack. `is_last` means that the job has nothing left here.
  ImageWriter(const WorkerContext& context, StoreLink& store, TileStore& tiles,
              std::function<void(JobId, bool is_last)> on_stored);

  void apply(const pb::JobPlan& plan);
  void close_job(JobId job) { images_.erase(job); }
  void describe(JobId job, pb::JobReport& report) const;

 private:
  struct Put {
    Pack pack;
    std::string location;
    Instant at;
  };
  // Each tile that the plan wants stored is in one of the three sets.
  struct Image {
    uint32_t samples = 0;
    std::set<uint32_t> unfinished;
    std::set<uint32_t> ready;
    std::set<uint32_t> taken;  // For a pack that is on its way, or is being reported.
    bool is_overdue = false;   // No ready tile is to wait for others.
    uint32_t under_way = 0;
    std::vector<Put> reported;
  };

  void want(JobId job, Image& image, uint32_t tile);
  void review();
  void write_soon();
  void write_pack(JobId job, Image& image);
  // `location` is that of the store which has taken it, if one has.
  void finish(const Pack& pack, const std::optional<std::string>& location);

  const WorkerContext& context_;
  StoreLink& store_;
  TileStore& tiles_;
  const std::function<void(JobId, bool)> on_stored_;
  std::map<JobId, Image> images_;
  StoreWindow window_{{.least = 1, .first = 2, .most = kMostUploadsOfAWorker}};  // In packs.
  size_t under_way_ = 0;
  uint64_t bytes_in_hand_ = 0;
  uint32_t failures_in_a_row_ = 0;
  CoalescingTimer next_write_;
  CoalescingTimer next_review_;
};

}  // namespace ferry
