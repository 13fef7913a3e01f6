#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "coordinator/common/blob_filter.h"
#include "runtime/runtime.h"

namespace ferry {

// A reference count on some blobs. They are not garbage while any copy of the hold exists.
using BlobHold = std::shared_ptr<const void>;

// The roots of garbage collection: the blobs of the leader's scenes and jobs, and of the operations
// that it has under way. Code that will rely on a blob holds it first, and only then writes it or
// asks who has it.
//
// A blob becomes garbage a few seconds after its last hold is released. A blob that this leader has
// never held is a stray. A stray may be an upload, or belong to a scene that etcd has lost, so it
// is kept for a long time.
//
// A hold on a whole scene takes many ticks to apply or release. Meanwhile no blob is garbage.
class BlobHolds {
 public:
  static constexpr Duration kGrace = 3s;
  // Of the shots and images that have been released, only so many of the latest are remembered.
  static constexpr size_t kMostReleasedShots = 1 << 16;
  static constexpr size_t kMostNewStrays = 4096;

  using Clock = std::function<Instant()>;

  struct SceneBlobs {
    std::vector<BlobId> ids;
    std::vector<uint64_t> bytes;  // What each takes of the disks. It may be left empty.
    // The frames of sequences come by the thousand, so their entries are dropped soon after their
    // release, as those of transient jobs are. It may be set while they are held.
    mutable bool are_of_a_frame = false;
  };

  BlobHolds(Clock now, Duration keep_strays);

  BlobHold hold(std::vector<BlobId> ids);
  // `artist` is empty for a scene that is no artist's.
  BlobHold hold_scene(const std::shared_ptr<const SceneBlobs>& blobs, const std::string& artist);
  // For a job's shot and images. Transient jobs have blobs by the thousand, so their entries are
  // dropped soon after release.
  BlobHold hold_shot(std::vector<BlobId> ids, bool is_transient);
  // For the shot and images of frames that are yet to be jobs.
  BlobHold hold_reel(std::vector<BlobId> ids);
  // For the parts of an unfinished bake, of which nothing has been confirmed as saved.
  BlobHold hold_replaceable(std::vector<BlobId> ids);
  // For a scene whose index has not been read. It holds every blob, except those of `hold_shot`.
  BlobHold hold_everything();
  // For a scene whose index is lost. It holds every blob that the filter may have.
  BlobHold hold_matching(BlobFilter filter);
  // For the next minute, any stray that `is_garbage` is asked about is garbage at once.
  void give_up_strays();
  bool gives_up_strays() const { return table_->now() < strays_given_up_until_; }

  // Call it once a tick. It applies part of a large hold or release, and returns how many blobs.
  size_t advance();
  bool is_changing() const { return !table_->changes.empty(); }

  // Whether any hold names the blob.
  bool is_held(const BlobId& id) const;
  // Whether the blob may be one that must not be lost: any hold counts but `hold_replaceable`.
  bool is_needed(const BlobId& id) const { return has_holds_beyond(id, false); }
  // Whether the blob is needed for more than transient jobs, so that a farm's store must have it.
  bool belongs_in_the_store(const BlobId& id) const { return has_holds_beyond(id, true); }
  // Whether this leader has never held the blob, and still keeps it.
  bool is_kept_as_a_stray(const BlobId& id) const;
  // A stray's grace period starts when it is first asked about.
  bool is_garbage(const BlobId& id);
  // How many strays have begun that period, and are yet to be taken. Each is offered once.
  size_t new_strays() const { return new_strays_.size(); }
  // Returns those of them that have not been held meanwhile.
  std::vector<BlobId> take_new_strays();
  // For strays that an earlier leader found at that time.
  void recall_strays(const std::vector<BlobId>& ids, Instant since);
  // The bytes of the blobs that this artist's scenes have and no other scene has, each counted
  // once. It returns nothing while one of the artist's holds is being applied or released.
  std::optional<uint64_t> bytes_held_only_by(const std::string& artist) const;
  // When the most recently released blob became garbage, or will.
  Instant last_ripening() const { return table_->last_ripening; }

 private:
  friend class Invariants;

  enum class Kind : uint8_t { kScene, kReplaceable, kShot, kTransientShot };
  // The holds on one blob by the scenes of one artist, or of none.
  struct Claim {
    uint32_t account;
    uint32_t holds = 0;
    uint64_t bytes = 0;
  };
  struct Entry {
    uint32_t holds = 0;
    uint32_t replaceable_holds = 0;  // Among `holds`, as are the next.
    uint32_t transient_holds = 0;
    bool is_stray = false;
    bool is_soon_forgotten = false;
    bool was_offered = false;       // As a new stray.
    Kind last_kind = Kind::kScene;  // Of the hold that was released last.
    Instant garbage_from;
    std::vector<Claim> claims;
  };
  struct Change {
    std::shared_ptr<const SceneBlobs> blobs;
    bool is_hold;
    Kind kind;
    uint32_t account;
    size_t applied = 0;
  };
  // The table is shared, because a hold may outlive the leader.
  struct Table {
    void start(Change change);
    size_t apply(Change& change, size_t most);
    void change_claim(Entry& entry, const Change& change, size_t place);
    void remember_released_shot(const BlobId& id);
    bool may_be_of_an_unread_scene(const BlobId& id, const Entry& entry) const;

    Clock now;
    std::map<BlobId, Entry> entries;
    std::deque<Change> changes;
    std::deque<std::pair<BlobId, Instant>> released_shots;  // With each `garbage_from`.
    std::map<std::string, uint32_t> accounts = {{"", 0}};   // By artist.
    std::vector<uint64_t> sole_bytes = {0};                 // By account.
    uint32_t holds_on_everything = 0;
    std::list<BlobFilter> filters;
    Instant last_ripening;
  };

  BlobHold hold(std::vector<BlobId> ids, Kind kind);
  BlobHold hold(const std::shared_ptr<const SceneBlobs>& blobs, Kind kind, uint32_t account);
  BlobHold until_released(std::function<void(Table&)> release) const;
  bool has_holds_beyond(const BlobId& id, bool ignores_transient) const;
  void forget_old_garbage();

  const std::shared_ptr<Table> table_;
  const Duration keep_strays_;
  Instant strays_given_up_until_;
  std::vector<BlobId> new_strays_;
  BlobId aged_to_;
};

}  // namespace ferry
