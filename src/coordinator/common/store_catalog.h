#pragma once

#include <map>
#include <set>

#include "protocol/stored/store_link.h"

namespace ferry {

// What the leader knows to be in the farm's store. Only doubts are recorded: each leader lists the
// store. An entry leaves before its objects are deleted, so code that holds a blob (BlobHolds), and
// then finds it here, may rely on it.
class StoreCatalog {
 public:
  // Looks at the store are numbered as they begin, so that it is known which evidence is the later.
  using Look = uint64_t;

  struct Entry {
    uint64_t generation = 0;  // Zero for an image.
    uint64_t bytes = 0;
    Look seen = 0;       // It was there at some time after this look began.
    uint32_t tiles = 0;  // An image has all those below this.
    bool is_doubted = false;

    bool is_an_image() const { return generation == 0; }
  };
  // A blob or a pack that has seemed missing or damaged. It lasts until that is read whole.
  struct Doubt {
    Instant since;
    Instant next_reading;
    Instant last_confirmed;  // When a reading last found the same.
  };

  // Without a link, the farm has no store.
  explicit StoreCatalog(const Runtime& runtime, uint64_t farm = 0, StoreLink* link = nullptr)
      : runtime_(runtime), keys_(farm), link_(link) {}

  bool exists() const { return link_ != nullptr; }
  StoreLink& link() const { return *link_; }
  const StoreKeys& keys() const { return keys_; }

  // Whether the blobs have been listed. Until then the store may have any.
  bool is_listed() const { return blobs_listed_ > 0; }
  // Whether no listing of this leader's has had an answer, so the store may well be gone.
  bool is_unheard() const { return exists() && last_page == Instant{}; }
  bool are_images_listed() const { return images_listed_ > 0; }
  // A store may come back from an outage with older contents, as from a replica.
  void note_outage() { last_outage_ = begin_look(); }
  bool is_unseen_since_an_outage() const {
    return min(blobs_listed_, images_listed_) < last_outage_;
  }
  // Whether it has a copy that is in no doubt, and that the last listing did not lack.
  bool has(const BlobId& id) const;
  // Whether the workers may do without their copies.
  bool keeps_safe(const BlobId& id) const { return !is_out_of_reach && has(id); }
  // Whether it has a copy, and has not seen it since that look began.
  bool is_unseen_since(const BlobId& id, Look look) const {
    return has(id) && entries_.at(id).seen < look;
  }
  // Returns its copy, even one that is in doubt.
  std::optional<StoredBlob> find(const BlobId& id) const;
  // Whether it has every tile of the job's image. Returns nothing until that is known.
  std::optional<bool> has_image(JobId job, uint32_t tiles) const;
  // Whether what it says of the job's image was learnt since that look began.
  bool has_seen_image_since(JobId job, Look look) const;
  // Rises whenever `has` may have ceased to be true of a blob that is not garbage.
  uint64_t losses() const { return losses_; }

  // Asks for a blob that a worker has to be stored. Ask again until it is.
  void want(const BlobId& id);
  // Asks for another listing, since something seems to be missing.
  void look_again() { wants_a_listing = true; }
  // Throws RefusedForNow if what is wanted has long waited for a store that is in trouble. If no
  // other worker could do better, it throws NotYetKnown before that, so that the client can say
  // why.
  void require_headway() const;

  Look begin_look() { return ++looks_; }
  // Returns the older of the two copies, if the blob had another.
  std::optional<StoredBlob> add(const StoredBlob& blob, Look look);
  // Does nothing if a later look has told of the image.
  void set_image(JobId job, uint32_t tiles, Look look);
  void erase(const BlobId& id);
  // Erases an entry that a whole listing has not shown, and returns true if it did.
  bool erase_if_unlisted(const BlobId& id);
  Look begin_listing();
  void end_listing_of_blobs(Look look);
  void end_listing_of_images(Look look) { images_listed_ = look; }

  // These take the key of a pack, or of a blob's first part.
  void doubt(const std::string& key);
  void lift_doubt(const std::string& key);
  std::map<std::string, Doubt>& doubts() { return doubts_; }
  // Whether a pack of the job's is in doubt, and may yet prove sound.
  bool has_hope_for(JobId job) const;

  const std::map<BlobId, Entry>& entries() const { return entries_; }
  uint64_t blobs() const { return blobs_; }
  uint64_t blob_bytes() const { return blob_bytes_; }

  std::string trouble;          // For people: what goes wrong between some node and the store.
  bool is_failing = false;      // Whether that is so for the leader, or for most workers.
  bool fails_for_all = false;   // Whether it is so for the leader, or for every worker.
  std::set<uint64_t> disowned;  // The generations that a replaced farm may yet delete.
  std::set<BlobId> wanted;
  // Whether the leader cannot see what it has. It may be gone for good, so it is no safe copy.
  bool is_out_of_reach = false;
  bool is_too_slow_for_notices = false;  // That puts it out of reach too. See LastCopySearch.
  std::map<BlobId, uint64_t> arriving;   // The generations that workers have been told to put.
  bool wants_a_listing = false;
  bool has_missed_a_put = false;  // Of a worker that was believed. PutCheck clears it.
  std::string probe;              // The last that the leader has sent.
  Instant last_page;              // When a listing last got on.
  bool is_backing_up = false;     // Nothing is collected meanwhile.

 private:
  bool is_unlisted(const Entry& entry) const {
    return entry.seen < (entry.is_an_image() ? images_listed_ : blobs_listed_);
  }

  const Runtime& runtime_;
  const StoreKeys keys_;
  StoreLink* const link_;
  std::map<BlobId, Entry> entries_;
  uint64_t blobs_ = 0;
  uint64_t blob_bytes_ = 0;
  uint64_t losses_ = 0;
  std::map<std::string, Doubt> doubts_;
  Look looks_ = 0;
  Look listing_ = 0;     // The last to have begun.
  uint64_t unseen_ = 0;  // How many of the blobs have not been seen since.
  Look blobs_listed_ = 0;
  Look images_listed_ = 0;
  Look last_outage_ = 0;
  Instant last_want_;
  Instant last_headway_ = runtime_.now();
};

}  // namespace ferry
