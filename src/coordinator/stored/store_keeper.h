#pragma once

#include "coordinator/stored/store_collector.h"
#include "coordinator/stored/store_filler.h"
#include "coordinator/stored/store_inspector.h"
#include "coordinator/stored/store_lister.h"

namespace ferry {

// Looks after the farm's store: marks it, tests it, and has it listed, filled and collected.
class StoreKeeper {
 public:
  StoreKeeper(LeaderContext& context, const Membership& membership, const BlobDirectory& directory,
              const Election::Entries& entries);

  // Call it once a tick, once all that etcd has is held.
  void review();

 private:
  void mark();
  void probe();
  void check_claims();
  void review_trouble();

  LeaderContext& context_;
  const Membership& membership_;
  StoreCollector collector_;
  StoreLister lister_{context_, collector_};
  StoreFiller filler_;
  StoreInspector inspector_;
  // Whether a farm that was restored has taken over the folder. Unset until the store has said.
  std::optional<bool> is_superseded_;
  Lifetime lifetime_;
};

}  // namespace ferry
