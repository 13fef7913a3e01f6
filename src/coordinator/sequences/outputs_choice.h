#pragma once

#include "coordinator/common/context.h"

// Decides whose `--outputs` counts. The farm keeps the location that it has, so that an election
// alone never moves it. A leader that was given another moves the farm there once no coordinator
// has the present one. So that a retired coordinator cannot hold the farm for ever, it is also
// enough that a second coordinator, which is seen to run, has the leader's.
namespace ferry {

// Tells etcd which location this coordinator was given, and goes on trying until it has.
void announce_outputs(const CoordinatorOptions& options, Runtime& runtime, Metadata& metadata);

// Makes that choice for one term. It reads the announcements again and again while the farm's
// location is not the leader's own.
class OutputsChoice {
 public:
  OutputsChoice(LeaderContext& context, Metadata& metadata, const Election::Entries& entries);

 private:
  void consider(const Election::Entries& entries);
  void read_soon();

  LeaderContext& context_;
  Metadata& metadata_;
  Election::Entries first_seen_;
  Lifetime lifetime_;
};

}  // namespace ferry
