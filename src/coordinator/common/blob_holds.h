#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/hash.h"
#include "runtime/runtime.h"

namespace ferry {

// Blobs are not garbage while it, or a copy of it, lives.
using BlobHold = std::shared_ptr<const void>;

// Which blobs the leader needs: those of its scenes and jobs, and of whatever it is in the middle
// of. Whoever would rely on a blob holds it first, and only then writes it or asks who has it.
//
// A blob that has been let go is garbage after a moment. One that this leader has never held is a
// stray. It may be an upload, or belong to a scene that etcd has forgotten, so it is kept long.
//
// A hold on a whole scene takes many ticks to enter or release. Meanwhile every blob is held.
class BlobHolds {
 public:
  static constexpr Duration kGrace = 3s;
  using Clock = std::function<Instant()>;

  BlobHolds(Clock now, Duration keep_strays);

  // The blobs of transient jobs come in thousands, so once they are garbage they are soon
  // forgotten.
  BlobHold hold(std::vector<BlobId> ids, bool is_transient = false);
  // For one who does not know its ids yet.
  BlobHold hold_everything();
  // Those that are asked about in the next minute are garbage at once.
  void give_up_strays();

  // Once a tick. It goes on with the large holds, and returns how many blobs that was.
  size_t advance();

  // By its id, and not merely as part of everything.
  bool is_held(const BlobId& id) const;
  // A stray's time starts when it is first asked about.
  bool is_garbage(const BlobId& id);
  // When the last blob to be let go became garbage, or will.
  Instant last_ripening() const { return table_->last_ripening; }

 private:
  struct Entry {
    uint32_t holds = 0;
    bool is_stray = false;
    bool is_transient = false;
    Instant garbage_from;
  };
  struct Change {
    std::shared_ptr<const std::vector<BlobId>> ids;
    bool is_hold;
    bool is_transient = false;
    size_t applied = 0;
  };
  // A hold may outlive the leader.
  struct Table {
    void start(Change change);
    size_t apply(Change& change, size_t most);

    Clock now;
    std::map<BlobId, Entry> entries;
    std::deque<Change> changes;
    uint32_t holds_on_everything = 0;
    Instant last_ripening;
  };

  BlobHold until_released(std::function<void(Table&)> release) const;
  void forget_old_garbage();

  const std::shared_ptr<Table> table_;
  const Duration keep_strays_;
  Instant strays_given_up_until_;
  BlobId aged_to_;
};

}  // namespace ferry
