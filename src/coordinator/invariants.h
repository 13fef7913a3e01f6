#pragma once

#include <cstdint>
#include <string_view>

namespace ferry {

class BlobHolds;
class DiskLedger;
class FilmLedger;
class Job;
class JobBoard;
class Leader;
class Membership;
class RegionCopies;
class SceneLibrary;
class SequenceBoard;
class ShotStore;

// Checks what must be true of a leader between any two of its callbacks. invariants.cpp states each
// invariant in a sentence. A check walks all the state and changes none, so the simulator and the
// tests make it, and a real farm never does.
//
// What must be true of each change is asserted where the change is made. That no count or version
// falls, and that no ending is changed, is in RecordedJob and FilmLedger::set_recorded.
//
// What a leader only works towards, such as copies in two failure domains, is no invariant. The
// simulator checks that against the disks themselves (simulator/promises/).
class Invariants {
 public:
  void check(const Leader& leader);
  void check(const Membership& membership);
  void check(const DiskLedger& ledger);
  void check(const BlobHolds& holds);
  void check(const SceneLibrary& library);
  void check(const JobBoard& board);
  void check(const SequenceBoard& sequences, const JobBoard& board);
  void check(const Job& job);
  void check(const FilmLedger& film);

  // The first invariant that was found to be false, or nothing.
  std::string_view broken() const { return broken_; }
  // How many conditions have been tested, which is a measure of the time taken.
  uint64_t count() const { return count_; }

 private:
  void check(const RegionCopies& copies);
  void check(const ShotStore& shots);
  void check_lists(const JobBoard& board);
  void check_holdings(const JobBoard& board);
  void check_plans(const FilmLedger& film);
  void expect(bool is_true, const char* invariant) {
    ++count_;
    if (!is_true && broken_.empty()) broken_ = invariant;
  }

  std::string_view broken_;
  uint64_t count_ = 0;
};

}  // namespace ferry
