#pragma once

#include "coordinator/election/election.h"
#include "protocol/stored/store_keys.h"
#include "protocol/stored/store_link.h"

namespace ferry {

// Runs in the place of a Leader while etcd names a backup to restore. It replaces all the records
// with the backup's, erases that name with the last of them, and ends its term. So a restore that
// is interrupted is begun again by whoever leads next.
class Restorer {
 public:
  static constexpr const char* kKey = "restoring";  // Its value is the backup's key.
  // Its value is the key of the farm's latest claim (StoreKeys::claims).
  static constexpr const char* kClaimKey = "restored";

  Restorer(const CoordinatorOptions& options, Runtime& runtime, Election& election,
           StoreLink& store, Election::Entries entries);

  // Of a listing of claims, in which a file browser may have left files of its own. It may be
  // empty.
  static std::string latest_claim(const std::vector<ObjectStore::Entry>& entries);

 private:
  void fetch();
  void claim();
  void replace_records(const std::string& claim);
  // Goes on with a sound answer, and otherwise starts again after a while.
  ObjectStore::Done or_retry(ObjectStore::Done then);
  void retry(const std::string& why);

  Runtime& runtime_;
  Election& election_;
  StoreLink& store_;
  const Election::Entries old_;
  std::string location_;
  Election::Entries new_;
  pb::FarmRecord farm_;
  Lifetime lifetime_;
};

}  // namespace ferry
