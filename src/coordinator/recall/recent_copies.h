#pragma once

#include "coordinator/common/history.h"
#include "protocol/control.pb.h"

namespace ferry {

// The latest changes that this process has made as a leader, or been given as a standby. They are
// only in its memory, but they outlast any term, so a coordinator that has kept running is one more
// keeper of them. It has one copy of each key.
class RecentCopies {
 public:
  // The answer for this place has one copy, with nothing but the highest serial.
  static constexpr uint64_t kOnlyNewest = UINT64_MAX;

  // Drops the copies of any other lineage. Those that wait for a store are given more memory.
  void belong_to(uint64_t lineage, bool has_a_store);
  void add(pb::RecordCopy copy);
  // Takes what a leader gives a standby. That leader may die before the store has it.
  void keep(const pb::RecordCopies& copies);
  uint64_t newest_serial() const { return newest_serial_; }
  // By their places, which are in the order in which they came.
  const std::map<uint64_t, pb::RecordCopy>& all() const { return copies_; }
  // Returns the next whole changes from that place on, and moves the place past them. It leaves out
  // those that the history lacks, which would seem to be news or be hidden by a later serial.
  pb::RecordCopies pass_on(uint64_t& place, const History& history) const;
  // Answers a leader's `read_copies`.
  pb::Response answer(uint64_t from) const;
  uint64_t end() const { return end_; }

  uint64_t first_unstored = 0;  // The place of the first that the store is not known to have.

 private:
  pb::RecordCopies page(uint64_t from) const;
  void drop(uint64_t place);

  uint64_t lineage_ = 0;
  bool has_a_store_ = false;
  std::map<uint64_t, pb::RecordCopy> copies_;
  std::map<std::string, uint64_t> places_;  // By key.
  uint64_t end_ = 0;
  uint64_t bytes_ = 0;
  uint64_t newest_serial_ = 0;
};

}  // namespace ferry
