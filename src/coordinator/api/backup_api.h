#pragma once

#include "coordinator/backup/backup_maker.h"

namespace ferry {

// Answers the requests that list, make, remove and restore backups.
class BackupApi {
 public:
  BackupApi(LeaderContext& context, SceneLibrary& library, JobBoard& board, BackupMaker& maker)
      : context_(context), library_(library), board_(board), maker_(maker) {}

  void handle(const pb::ApiRequest& request, const Reply& reply);

 private:
  using Entries = std::vector<ObjectStore::Entry>;
  // The probe of the farm that is to be restored, as it has been since some time.
  struct Watch {
    std::string key;
    Bytes probe;
    Instant since;
  };

  void dispatch(const pb::ApiRequest& request, const Entries& backups, const Reply& reply);
  void remove(const std::string& name, const std::vector<StoreKeys::Backup>& own,
              const Reply& reply);
  void delete_objects(std::vector<std::string> keys, const Reply& reply);
  void restore(const StoreKeys::Backup& backup, const Reply& reply);
  void check_and_restore(const std::string& key, const Reply& reply);
  void require_an_empty_farm() const;
  void list(const std::string& prefix, Entries entries, const Reply& reply,
            const std::function<void(const Entries&)>& then);
  // Refuses the request for now if the store fails. A missing object is no failure.
  ObjectStore::Done unless_failed(const Reply& reply, ObjectStore::Done then);

  LeaderContext& context_;
  SceneLibrary& library_;
  JobBoard& board_;
  BackupMaker& maker_;
  Watch watch_;
  Lifetime lifetime_;
};

}  // namespace ferry
