#pragma once

#include "coordinator/election/election.h"
#include "protocol/stored/store_keys.h"
#include "protocol/stored/store_link.h"

namespace ferry {

// Runs in the place of a Leader while etcd names a backup to restore, whose folder this farm has
// claimed by then. It replaces the records with the backup's, erases that name with the last of
// them, and ends its term. So a restore that is interrupted is begun again by whoever leads next.
//
// If the store fails, or the claim is no longer the latest, it leaves an empty farm instead.
class Restorer {
 public:
  static constexpr const char* kKey = "restoring";  // Its value is the backup's key.
  // Its value is the key of a claim that may be in the store, and that no restore has made good.
  static constexpr const char* kClaimKey = "claiming";
  // Its value is the id of the empty farm that was restored into, whose marks its workers may have.
  static constexpr const char* kFoundedAsKey = "founded-as";

  Restorer(Runtime& runtime, Election& election, StoreLink& store, Election::Entries entries);

 private:
  void check_claim();
  void fetch();
  void add_revocations();
  void finish();
  void give_up(const std::string& why);
  // `last` is written after all else.
  void replace_records(Election::Writes last);
  ObjectStore::Done or_give_up(ObjectStore::Done then);

  Runtime& runtime_;
  Election& election_;
  StoreLink& store_;
  const Election::Entries old_;
  const std::string claim_;
  pb::FarmRecord empty_farm_;
  Election::Entries new_;
  Lifetime lifetime_;
};

}  // namespace ferry
