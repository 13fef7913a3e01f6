#pragma once

#include <map>
#include <set>

#include "protocol/stored/store_link.h"

namespace ferry {

// What the leader knows to be in the farm's store. None of it is recorded: each leader lists the
// store. An entry leaves before its objects are deleted, so code that holds a blob (BlobHolds), and
// then finds it here, may rely on it.
class StoreCatalog {
 public:
  struct Entry {
    uint64_t generation = 0;  // Zero for an image, of which only its job knows more.
    uint64_t bytes = 0;
    uint32_t listing = 0;  // The last that had begun when it was seen.
    Instant doubted_until;

    bool is_an_image() const { return generation == 0; }
  };

  // Without a link, the farm has no store.
  explicit StoreCatalog(const Runtime& runtime, uint64_t farm = 0, StoreLink* link = nullptr)
      : runtime_(runtime), keys_(farm), link_(link) {}

  bool exists() const { return link_ != nullptr; }
  StoreLink& link() const { return *link_; }
  const StoreKeys& keys() const { return keys_; }

  // Whether the blobs have been listed. Until then the store may have any.
  bool is_listed() const { return blobs_listed_ > 0; }
  // Whether it has a copy that no reader has lately found missing or damaged.
  bool has(const BlobId& id) const;
  // Returns its copy, even one that is in doubt.
  std::optional<StoredBlob> find(const BlobId& id) const;
  bool may_have_image(JobId job) const {
    return images_listed_ == 0 || entries_.contains(image_id(job));
  }
  // Rises whenever `has` ceases to be true of a blob that is not garbage.
  uint64_t losses() const { return losses_; }

  // Asks for a blob that a worker has to be stored. Ask again until it is.
  void want(const BlobId& id);
  // Asks for another listing, since something seems to be missing.
  void look_again() { wants_a_listing = true; }
  // Throws NotYetKnown if what is wanted waits for a store that is in trouble, so that the client
  // can say why. In the end it throws RefusedForNow.
  void require_headway() const;

  // Returns the older of the two copies, if the blob had another.
  std::optional<StoredBlob> add(const StoredBlob& blob);
  void add_image(JobId job) { entries_[image_id(job)].listing = listing_; }
  void doubt(const StoredBlob& blob);
  void erase(const BlobId& id);
  // Erases an entry that a whole listing has not shown, and returns true if it did.
  bool erase_if_unlisted(const BlobId& id);

  void begin_listing() { ++listing_; }
  void end_listing_of_blobs() { blobs_listed_ = listing_; }
  void end_listing_of_images() { images_listed_ = listing_; }

  const std::map<BlobId, Entry>& entries() const { return entries_; }
  uint64_t blobs() const { return blobs_; }
  uint64_t blob_bytes() const { return blob_bytes_; }

  std::string trouble;          // For people: what goes wrong between some node and the store.
  bool is_failing = false;      // Whether that is so for the leader, or for most workers.
  std::set<uint64_t> disowned;  // The generations that a replaced farm may yet delete.
  std::set<BlobId> wanted;
  std::map<BlobId, uint64_t> arriving;  // The generations that workers have been told to put.
  bool wants_a_listing = false;

 private:
  const Runtime& runtime_;
  const StoreKeys keys_;
  StoreLink* const link_;
  std::map<BlobId, Entry> entries_;
  uint64_t blobs_ = 0;
  uint64_t blob_bytes_ = 0;
  uint64_t losses_ = 0;
  uint32_t listing_ = 0;
  uint32_t blobs_listed_ = 0;
  uint32_t images_listed_ = 0;
  Instant last_want_;
  Instant last_headway_ = runtime_.now();
};

}  // namespace ferry
