#pragma once

#include "coordinator/common/history.h"

namespace ferry {

// Puts the copies of one record in the order in which their changes were made. A change comes after
// those that led up to it, and otherwise the time of day decides.
//
// No comparison of two copies alone can do that without cycles. A wrong clock may have given a
// change a time in the future, and only a later copy that follows it shows so. So the order depends
// on all the copies that have been added, though not on the order in which they were: each counts
// as made no later than any that follows it. See journal/bugs/copies-have-no-true-order.md.
class CopyOrder {
 public:
  void add(const pb::RecordCopy& copy);

  // This is a strict weak order of all copies, whether or not they have been added.
  bool is_later(const pb::RecordCopy& one, const pb::RecordCopy& other) const;
  // At least one copy must have been added.
  const pb::RecordCopy& newest() const;
  // Its values are the last copy of each run of serials.
  const auto& last_of_runs() const { return last_of_runs_; }

 private:
  using Rank = std::pair<uint64_t, uint64_t>;  // The latest time that it can have, and its serial.
  using Run = std::pair<bool, uint64_t>;       // Whether its copies are dated, and where it lies.
  using Ranked = std::vector<std::pair<Rank, const pb::RecordCopy*>>;

  static Rank rank_of(const pb::RecordCopy& copy, const Ranked& others);
  Ranked rank_all() const;

  std::map<Run, pb::RecordCopy> last_of_runs_;
};

}  // namespace ferry
