#pragma once

#include "coordinator/backup/backup_maker.h"
#include "coordinator/stored/takeover.h"

namespace ferry {

// Answers the requests that list, make, remove and restore backups.
class BackupApi {
 public:
  BackupApi(LeaderContext& context, const BlobDirectory& directory, SceneLibrary& library,
            JobBoard& board, BackupMaker& maker, BackupCheck& check, Takeover& takeover)
      : context_(context),
        directory_(directory),
        library_(library),
        board_(board),
        maker_(maker),
        check_(check),
        takeover_(takeover) {}

  void handle(const pb::ApiRequest& request, const Reply& reply);

 private:
  using Entries = std::vector<ObjectStore::Entry>;

  void dispatch(const pb::ApiRequest& request, const Entries& backups, const Reply& reply);
  void acknowledge(const ObjectStore::Entry& backup, const Reply& reply);
  void remove(const std::string& name, const std::vector<StoreKeys::Backup>& own,
              const Reply& reply);
  void delete_objects(std::vector<std::string> keys, const Reply& reply);
  void require_an_empty_farm() const;
  void require_all_that_was_restored();
  // Refuses the request for now if the store fails. A missing object is no failure.
  ObjectStore::Done unless_failed(const Reply& reply, ObjectStore::Done then);

  LeaderContext& context_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  JobBoard& board_;
  BackupMaker& maker_;
  BackupCheck& check_;
  Takeover& takeover_;
  std::optional<StoreNeeds> restored_needs_;  // While a client waits for the end of a restore.
  Lifetime lifetime_;
};

}  // namespace ferry
