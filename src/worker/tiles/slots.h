#pragma once

#include <vector>

#include "protocol/terms.h"
#include "runtime/runtime.h"

namespace ferry {

// A keeper's record of some rows of a unit, and of who is tracing them.
struct Slot {
  uint32_t top = 0;
  uint32_t rows = 0;
  bool is_cut = false;  // It has been given out as a piece, whose result may yet come.
  bool is_done = false;
  bool is_here = false;
  WorkerNumber thief = kNoWorker;   // The last worker that stole it, unless that has lost it.
  Instant seen_at;                  // When the thief was last known to have it.
  WorkerNumber former = kNoWorker;  // Who was tracing it when the job stopped.

  bool is_free() const { return !is_done && !is_here && thief == kNoWorker; }
};

// The slots of one unit, which cover each of its rows once, from the top down.
class Slots {
 public:
  explicit Slots(uint32_t rows) : slots_{{.rows = rows}} {}

  auto begin() { return slots_.begin(); }
  auto end() { return slots_.end(); }
  auto begin() const { return slots_.begin(); }
  auto end() const { return slots_.end(); }

  // Returns null unless a slot has exactly these rows.
  const Slot* find(uint32_t top, uint32_t rows) const {
    const auto slot = std::ranges::find(slots_, top, &Slot::top);
    return slot != slots_.end() && slot->rows == rows ? &*slot : nullptr;
  }
  Slot* find(uint32_t top, uint32_t rows) {
    return const_cast<Slot*>(std::as_const(*this).find(top, rows));
  }

  // Returns the slot that has the row `top`, or null if the unit has no such row. Unless that slot
  // has been a piece already, it is first cut down to at most so many rows from there.
  Slot* cut(uint32_t top, uint32_t rows) {
    auto slot = std::prev(std::ranges::upper_bound(slots_, top, {}, &Slot::top));
    if (top >= slot->top + slot->rows) return nullptr;
    if (slot->is_cut) return &*slot;
    if (slot->top < top) slot = split(slot, top - slot->top);
    if (rows < slot->rows) slot = std::prev(split(slot, rows));
    return &*slot;
  }

 private:
  using Place = std::vector<Slot>::iterator;

  // Returns the lower part.
  Place split(Place slot, uint32_t rows) {
    const Slot lower{slot->top + rows, slot->rows - rows};
    slot->rows = rows;
    return slots_.insert(std::next(slot), lower);
  }

  std::vector<Slot> slots_;
};

}  // namespace ferry
