#pragma once

#include <set>

#include "coordinator/common/context.h"

namespace ferry {

// From when etcd is found to have gone back in time until every worker has been checked, it keeps
// the serial of the last change to each key. So a worker that comes late with an older copy undoes
// nothing, though the copies of the later change are out of reach or have been dropped.
class Stamps {
 public:
  Stamps(LeaderContext& context, const Election::Entries& entries);

  // Zero if the key has no stamp.
  static uint64_t serial_of(const std::string& key, const Election::Entries& entries);
  static void add(const std::string& key, uint64_t serial, Election::Writes& writes);

  bool are_kept() const { return !keys_.empty(); }
  void begin();
  void erase_all();

 private:
  bool may_have_a_forgotten_copy(const std::string& key) const;
  void stamp(uint64_t serial, Election::Writes& writes);

  LeaderContext& context_;
  std::set<std::string> keys_;  // Those that have stamps.
};

}  // namespace ferry
