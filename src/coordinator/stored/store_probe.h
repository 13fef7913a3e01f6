#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Keeps rewriting the farm's probe and listing the claims, so that an operator hears of trouble
// before an artist does, and a restore sees that the farm runs.
//
// A location that the farm moves to may have the claim of a restore that was rehearsed there. That
// is withdrawn if the probe beside it is this farm's own, and stays the same: the farm's objects
// have then been copied over those of the other, which no longer runs.
//
// A probe also names the last probe of each earlier leader that its store has had. So a node that
// finds another probe there can tell whether its own store has only fallen behind.
class StoreProbe {
 public:
  // It is there from a move until the farm has found the new location its own.
  static constexpr const char* kKey = "arriving";
  // A farm that runs rewrites its probe twice in this time.
  static constexpr Duration kTimeToWatch = 5 * kRepairDelay / 2;

  StoreProbe(LeaderContext& context, const Election::Entries& entries)
      : context_(context), is_arriving_(entries.contains(kKey)) {}

  // Whether a store with the probe `other` has had a write that one with `own` never had.
  static bool is_ahead(std::string_view other, std::string_view own);

  void note_move();
  // Call it once the store is marked.
  void start();

 private:
  void review();
  void read_and_write();
  std::string head_for(uint64_t write) const;
  void write();
  void look_at_the_other();
  std::string signature() const { return fmt::format("{:016x} ", context_.lineage()); }

  LeaderContext& context_;
  bool is_arriving_;
  std::optional<Instant> own_since_;  // While a claim is in the way of its arrival.
  std::optional<Instant> last_review_;
  bool has_failed_ = false;                     // Since then.
  uint64_t nonce_ = context_.runtime.random();  // It changes if the store goes back.
  std::string ancestors_;
  uint64_t writes_ = 0;
  uint64_t last_taken_ = 0;   // Of those.
  uint64_t read_before_ = 0;  // The last that a reading came before.
  Lifetime lifetime_;
};

}  // namespace ferry
