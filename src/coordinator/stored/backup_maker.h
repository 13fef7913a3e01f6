#pragma once

#include "coordinator/common/context.h"

namespace ferry {

// Puts the farm's records in its store, with a pin on all that the store then has.
//
// A leader sees all the records at one moment only when it is elected. So it records the backup's
// name and ends its term, and whoever leads next makes the backup. Nothing is collected meanwhile,
// so one that the store will not take is given up. Otherwise a full store would stay full.
class BackupMaker {
 public:
  static constexpr const char* kKey = "backing-up";

  BackupMaker(LeaderContext& context, const Election::Entries& entries);

  // The name of the one that is being made, or an empty string.
  const std::string& under_way() const { return name_; }
  void begin(const std::string& name);
  // Why that backup was given up. It is told once, so that the name may be tried again.
  std::optional<std::string> take_failure(const std::string& name);
  // Call it once a tick, once the store has been listed.
  void review();

 private:
  void put(const std::string& key, Bytes bytes, const Runtime::Task& then);
  // Removes that object, and then the pins.
  void give_up(const std::string& key, const std::string& why);
  void finish();

  LeaderContext& context_;
  std::string name_;
  std::shared_ptr<const Election::Entries> records_;
  std::set<std::string> pins_;  // The keys of those that it has tried to put.
  int failed_puts_ = 0;
  std::string given_up_;  // The latest one's name.
  std::string why_given_up_;
  Instant next_try_;
  Lifetime lifetime_;
};

}  // namespace ferry
