#pragma once

#include "coordinator/recall/copy_order.h"

namespace ferry {

// What a copy is about. That is its key, but a worker's record goes by its name, since its number
// may have been given out again.
std::string subject_of(const pb::RecordCopy& copy);

// The copies that some workers have.
struct Gathering {
  void add(const pb::RecordCopy& copy);

  std::map<std::string, CopyOrder> copies;  // By subject.
  std::vector<uint64_t> marks;  // Of the workers that had news, and gave all that they have.
  uint64_t highest_serial = 0;  // That a worker has had.
};

// Mends `entries` with the changes that they lack, and returns the writes that do the same to etcd.
// The last of those records that the work is done, so a leader that dies midway leaves it to the
// next.
std::vector<Election::Writes> take_back(const Gathering& gathering, Election::Entries& entries);

}  // namespace ferry
