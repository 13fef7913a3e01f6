#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Puts the farm's records in its store, with a pin on all that the store then has.
//
// A leader sees all the records at one moment only when it is elected. So it records the backup's
// name and ends its term, and whoever leads next makes the backup. Nothing is collected meanwhile.
class BackupMaker {
 public:
  static constexpr const char* kKey = "backing-up";

  BackupMaker(LeaderContext& context, const Election::Entries& entries);

  // The name of the one that is being made, or an empty string.
  const std::string& under_way() const { return name_; }
  void begin(const std::string& name);
  // Call it once a tick, once the store has been listed.
  void review();

 private:
  void put(const std::string& key, Bytes bytes, const Runtime::Task& then);

  LeaderContext& context_;
  std::string name_;
  std::shared_ptr<const Election::Entries> records_;
  Instant next_try_;
  Lifetime lifetime_;
};

}  // namespace ferry
