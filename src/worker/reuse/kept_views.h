#pragma once

#include <list>

#include "base/units.h"
#include "runtime/runtime.h"
#include "worker/reuse/view_key.h"

namespace ferry {

class CastTable;

// A worker's CastTables, one for each view that an artist has lately rendered, and the division of
// their memory. Artists get equal shares, and what one does not need goes to the others. An
// artist's latest view comes first. Only the loop may use this.
class KeptViews {
 public:
  static constexpr size_t kMostViewsOfAnArtist = 8;
  static constexpr Duration kLifetime = std::chrono::hours(1);

  struct Framing {
    std::string outlook;  // Views that have the same, and the same size, are edits of each other.
    uint64_t paths = 0;   // About how many this worker will trace.

    friend bool operator==(const Framing&, const Framing&) = default;
  };

  // `memory` is about the most room that it will ever have.
  explicit KeptViews(uint64_t memory = kGigabyte) : memory_(memory) {}

  // A view is in use for as long as the caller has its table. A new one has no room until `divide`.
  // Its trails replace those of the artist's last view of which it is an edit.
  std::shared_ptr<CastTable> open(const std::string& artist, const ViewKey& key,
                                  const Framing& framing);

  // Fits the tables into `room`, and returns how much of it they may take before the next call.
  // Those in use get only a step more than they have, so call it several times a second.
  uint64_t divide(uint64_t room);
  // Drops the views that have not been in use for kLifetime. Returns true if it has, or if `divide`
  // has freed enough since the last time to be worth giving back to the system.
  bool expire(Instant now);

 private:
  struct View {
    bool is_in_use() const { return table.use_count() > 1; }

    std::string artist;
    ViewKey key;
    std::shared_ptr<CastTable> table;
    std::optional<Instant> idle_since;
    Framing framing;
    uint64_t most = 0;  // What its share could grow to.
    uint64_t need = 0;
    uint64_t share = 0;
  };

  static uint64_t divide_among(std::span<View* const> views, uint64_t room);

  const uint64_t memory_;
  std::list<View> views_;  // The latest first.
  uint64_t holes_ = 0;     // The bytes that sorting and dropping have left in the heap.
  bool has_freed_ = false;
};

}  // namespace ferry
