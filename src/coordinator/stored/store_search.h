#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Looks in the store for one scene's blobs, so that no push rests on what the catalog knew before
// that push began. Any that is not there is doubted. It skips those that have been put or seen
// since, so a new scene costs no call, and lists only the pages that have the others.
class StoreSearch {
 public:
  explicit StoreSearch(LeaderContext& context) : context_(context) {}

  // Whether the push, which its change key names, must wait. If so, the looking is under way.
  // `blobs` is null until they are known.
  bool holds_up(uint64_t push, const std::shared_ptr<const BlobHolds::SceneBlobs>& blobs);
  void forget(uint64_t push) { pushes_.erase(push); }
  // Looks for these blobs, which need not be a scene's. It must not be busy.
  void look_for(std::vector<BlobId> ids);
  bool is_busy() const { return begun_ != ended_; }

 private:
  // The blobs whose ids begin with one digit.
  struct Lane {
    std::vector<BlobId> ids;  // The lowest is last.
    std::string after;
    uint64_t sound_parts = 0;  // Of that one.
  };
  using Lanes = std::array<Lane, 16>;
  struct Push {
    StoreCatalog::Look look = 0;
    Instant last_asked;
  };

  void begin(const std::shared_ptr<const BlobHolds::SceneBlobs>& blobs);
  void advance(Lane& lane);
  void advance_after(Duration pause, Lane& lane);
  void take(Lane& lane, const std::string& prefix, const ObjectStore::Answer& page);
  void conclude(Lane& lane);

  LeaderContext& context_;
  std::map<uint64_t, Push> pushes_;
  StoreCatalog::Look wanted_ = 0;  // By the latest push.
  StoreCatalog::Look begun_ = 0;
  StoreCatalog::Look ended_ = 0;
  Lanes lanes_;
  size_t lanes_left_ = 0;
  bool is_sparse_ = false;  // Whether most pages of the store have none of the blobs.
  Instant last_headway_;
  Lifetime lifetime_;
};

}  // namespace ferry
