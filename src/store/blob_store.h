#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "scene/blobs.h"
#include "store/artist_charges.h"

namespace ferry {

// The error for a blob whose bytes, as they were sent, are not those of its id.
std::string damaged_on_arrival(const BlobId& id);

// The blobs on a worker's disk. A blob is listed only once it has been checked against its id and
// synced. It is unlisted as soon as a read finds it damaged, so that the farm replaces it. Any
// thread may use the store. Methods that read, write, scrub or discard block and throw Errors, and
// the others never touch the disk.
class BlobStore final : public BlobSource, public BlobSink {
 public:
  struct Part {
    BlobId id;
    uint64_t offset = 0;
    std::span<uint8_t> into;
    std::string error;  // Empty if it was read.
  };

  struct Changes {
    std::vector<BlobId> sound;
    std::vector<BlobId> in_doubt;
    std::vector<BlobId> gone;
    bool are_all = false;
    uint64_t count = 0;  // The value of `changes()` when these were taken.
  };

  explicit BlobStore(Disk& disk);

  bool has(const BlobId& id) const;
  std::optional<uint64_t> find_size(const BlobId& id) const;
  // Whether the blob is here, and has been verified since the last cause for doubt.
  bool is_checked(const BlobId& id) const;
  // Like `has`, for a caller that will rely on the answer. It withdraws any offer to delete the
  // blob.
  bool vouch_for(const BlobId& id);
  // Returns the next blob in the order of ids, with its size.
  std::optional<std::pair<BlobId, uint64_t>> first_after(const BlobId& id) const;
  uint64_t changes() const { return changes_; }
  // How many of those have unlisted a blob, other than by `discard`.
  uint64_t losses() const { return losses_; }
  // The size of all blob files, including those in doubt.
  uint64_t bytes() const { return bytes_; }
  uint64_t write_failures() const { return write_failures_; }
  // The store charges for the blobs that have a payer, until they go or the caller releases them.
  ArtistCharges& charges() { return charges_; }

  // The present state of up to `most` blobs that have changed since they were last taken.
  Changes take_changes(size_t most);
  void report_again(std::span<const BlobId> ids);
  // Makes the next changes list every blob, for a leader that knows of none.
  void report_all_again();

  Bytes read(const BlobId& id) const override;
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override;
  void require_size(const BlobId& id, uint64_t size) const override;
  void reject_copy(const BlobId& id) const override;
  // Like `read_part`, but a range outside the blob is blamed on the caller, and not on the disk.
  Bytes read_range(const BlobId& id, uint64_t offset, uint64_t bytes) const;
  // Reads many small parts, faster than one by one. It never throws.
  void read_parts(std::span<Part> parts) const;
  // Reads the whole blob, to find out why a part was unreadable or malformed. Returns true if the
  // blob is intact, so that the fault was there when it was made.
  bool is_as_made(const Part& part) const;
  std::string name_of(const BlobId& id) const override { return "blob " + id.hex(); }

  BlobId put(ByteView blob) override;
  // Chunks must come in order. The last one commits the blob, and verifies it as the disk has it. A
  // chunk is refused unless it leaves `reserve` bytes of the disk free, and the payer within
  // their share.
  void write_chunk(const BlobId& id, uint64_t size, uint64_t offset, ByteView chunk,
                   uint64_t reserve = 0, const Payer& payer = {});

  // Unlists a blob that looks damaged, until `scrub` has verified it. All the others are then
  // scrubbed too.
  void doubt(const BlobId& id) const;
  // Verifies one blob that is in doubt, or unread since the start, and lists or deletes it.
  // Returns false if there was none.
  bool scrub();
  void scrub_again(const BlobId& id);
  void scrub_all_again();
  // Whether `scrub` has a blob to read that the disk has not failed to read before.
  bool has_untried_blobs() const;

  // Offers to discard the first `most` blobs after `after` that are not wanted, in place of any
  // earlier offer. A blob leaves the offer when it is written again or vouched for. `wanted` must
  // be sorted.
  std::vector<BlobId> offer_spare(const std::vector<BlobId>& wanted, uint64_t offer,
                                  const BlobId& after, size_t most);
  void withdraw_offer();
  // Deletes a blob if it is still in that offer. Returns false if the blob stays.
  bool discard(const BlobId& id, uint64_t offer);
  // Deletes the unfinished uploads that have had no chunk since the last call.
  void drop_stalled_uploads();

 private:
  std::optional<BlobId> hash_file(const std::string& file, uint64_t size,
                                  const Part& in_place) const;
  BlobId next_to_scrub();
  void note_unreadable(const BlobId& id, bool is_retry);
  void unlist(const BlobId& id) const;
  void distrust_all() const;
  void note_change(const BlobId& id) const;
  uint64_t size_of(const BlobId& id) const;
  std::mutex& writer_of(const BlobId& id) { return writers_[id.low % writers_.size()]; }

  Disk& disk_;
  ArtistCharges charges_{disk_};
  std::array<std::mutex, 16> writers_;

  mutable std::mutex mutex_;
  mutable std::map<BlobId, uint64_t> listed_;  // Each with its size.
  mutable std::map<BlobId, uint64_t> doubted_;
  mutable std::set<BlobId> unread_;
  mutable bool owes_a_round_ = false;  // Damage has been found since this round of the scrub began.
  mutable std::set<BlobId> unreported_;
  // The blobs in doubt that the scrub has yet to try. It retries the others in turn, now and then.
  mutable std::set<BlobId> untried_;
  BlobId retried_;
  uint32_t failures_in_a_row_ = 0;
  uint64_t offer_ = 0;
  std::set<BlobId> offered_;
  std::set<BlobId> arriving_;
  uint32_t scrubbed_since_retry_ = 0;
  mutable std::atomic<uint64_t> changes_ = 0;
  mutable std::atomic<uint64_t> losses_ = 0;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<uint64_t> write_failures_ = 0;
};

}  // namespace ferry
