#pragma once

#include "coordinator/stored/store_collector.h"

namespace ferry {

// Brings the catalog into step with the store, at the start of a term and now and then. It lists
// several ranges of keys side by side, and repeats any page that fails.
class StoreLister {
 public:
  StoreLister(LeaderContext& context, StoreCollector& collector)
      : context_(context), collector_(collector) {}

  // Begins a listing if one is due.
  void review();
  bool is_busy() const { return ranges_left_ > 0 || lists_images_; }

 private:
  // The blob whose parts are being listed.
  struct Tally {
    StoredBlob blob;
    uint64_t sound_parts = 0;
  };

  void list_page(const std::string& prefix, const std::string& after,
                 const ObjectStore::Done& take);
  void list_blobs(const std::string& prefix, const std::string& after, std::optional<Tally> tally);
  void conclude(const Tally& tally);
  void list_images(const std::string& after);
  void conclude_image();

  LeaderContext& context_;
  StoreCollector& collector_;
  int ranges_left_ = 0;
  bool lists_images_ = false;
  StoreCatalog::Look look_ = 0;
  std::optional<JobId> image_;     // The one whose packs are being listed.
  std::vector<bool> has_tile_;     // Of that image.
  Duration pause_ = kRepairDelay;  // Before a listing that has been asked for.
  Lifetime lifetime_;
};

}  // namespace ferry
