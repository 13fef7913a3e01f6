#pragma once

#include "coordinator/blobs/blob_directory.h"

namespace ferry {

// The room for one scene's common blobs, which are its index and the images of its shots. A worker
// that holds a region of it must have them. Any other is given them only if its disk can spare the
// room, and otherwise reads them from its peers when it traces the scene.
class CommonCopies {
 public:
  CommonCopies(LeaderContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void set_blobs(const pb::SceneRecord& record);
  void hear(WorkerNumber worker, bool has_them);
  void forget_worker(WorkerNumber worker);
  void set_holder(WorkerNumber worker, bool holds_regions);
  void forget_holders();
  // Gives them to the workers that have room. Returns how many it looked at.
  size_t review(const BlobDirectory& directory, Need need);

  // What a worker lacks of them and has not been promised room for.
  uint64_t unpromised_bytes(WorkerNumber worker) const;
  // The plan's revision at which a worker that lacks them was given the room, or else zero.
  uint64_t given_at(WorkerNumber worker) const {
    return worker < entries_.size() ? entries_[worker].given_at : 0;
  }

 private:
  struct Entry {
    bool is_promised() const { return has_reported && (holds_regions || given_at != 0); }

    uint64_t lacking = 0;
    uint64_t given_at = 0;
    bool has_reported = false;
    bool holds_regions = false;
  };

  Entry& entry(WorkerNumber worker);
  void promise_room(WorkerNumber worker);

  LeaderContext& context_;
  const Membership& membership_;
  std::map<BlobId, uint64_t> sizes_;
  uint64_t bytes_ = 0;
  std::vector<Entry> entries_;  // By worker.
  DiskLedger::Promise room_{context_.disks};
  uint64_t membership_revision_ = 0;
  Instant next_review_ = Instant::max();
};

}  // namespace ferry
