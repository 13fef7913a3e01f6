#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/hash.h"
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
  using Clock = std::function<Instant()>;

  BlobHolds(Clock now, Duration keep_strays);

  BlobHold hold(std::vector<BlobId> ids);
  // For a job's shot and images. Transient jobs have blobs by the thousand, so their entries are
  // dropped soon after release.
  BlobHold hold_shot(std::vector<BlobId> ids, bool is_transient);
  // For the parts of an unfinished bake or push, of which nothing has been confirmed as saved.
  BlobHold hold_replaceable(std::vector<BlobId> ids);
  // For a scene whose index has not been read. It holds every blob, except those of `hold_shot`.
  BlobHold hold_everything();
  // For the next minute, any stray that `is_garbage` is asked about is garbage at once.
  void give_up_strays();

  // Call it once a tick. It applies part of a large hold or release, and returns how many blobs.
  size_t advance();

  // Whether any hold names the blob.
  bool is_held(const BlobId& id) const;
  // Whether the blob may be one that must not be lost: any hold counts but `hold_replaceable`.
  bool is_needed(const BlobId& id) const;
  // A stray's grace period starts when it is first asked about.
  bool is_garbage(const BlobId& id);
  // When the most recently released blob became garbage, or will.
  Instant last_ripening() const { return table_->last_ripening; }

 private:
  enum class Kind : uint8_t { kScene, kReplaceable, kShot, kTransientShot };
  struct Entry {
    uint32_t holds = 0;
    uint32_t replaceable_holds = 0;  // Among `holds`.
    bool is_stray = false;
    Kind last_kind = Kind::kScene;  // Of the hold that was released last.
    Instant garbage_from;
  };
  struct Change {
    std::shared_ptr<const std::vector<BlobId>> ids;
    bool is_hold;
    Kind kind;
    size_t applied = 0;
  };
  // The table is shared, because a hold may outlive the leader.
  struct Table {
    void start(Change change);
    size_t apply(Change& change, size_t most);
    bool may_be_of_an_unread_scene(const Entry& entry) const;

    Clock now;
    std::map<BlobId, Entry> entries;
    std::deque<Change> changes;
    uint32_t holds_on_everything = 0;
    Instant last_ripening;
  };

  BlobHold hold(std::vector<BlobId> ids, Kind kind);
  BlobHold until_released(std::function<void(Table&)> release) const;
  void forget_old_garbage();

  const std::shared_ptr<Table> table_;
  const Duration keep_strays_;
  Instant strays_given_up_until_;
  BlobId aged_to_;
};

}  // namespace ferry
