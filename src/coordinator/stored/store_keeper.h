#pragma once

#include "coordinator/stored/store_collector.h"
#include "coordinator/stored/store_filler.h"
#include "coordinator/stored/store_inspector.h"
#include "coordinator/stored/store_lister.h"
#include "coordinator/stored/store_probe.h"

namespace ferry {

// Looks after the farm's store: marks it, tests it, and has it listed, filled and collected.
class StoreKeeper {
 public:
  StoreKeeper(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
              PutCheck& put_check, const Election::Entries& entries);

  // Call it once a tick, once all that etcd has is held. A restored farm may not collect until it
  // knows which copies it must disown, or it could keep one of those and delete the other.
  void review(bool may_collect);
  // Decides whether the store's copies count. Call it first in every tick.
  void review_reach();

 private:
  void mark();
  void review_trouble();

  LeaderContext& context_;
  const Membership& membership_;
  StoreCollector collector_;
  StoreLister lister_{context_, collector_};
  StoreFiller filler_;
  StoreInspector inspector_;
  StoreProbe probe_;
  Lifetime lifetime_;
};

}  // namespace ferry
