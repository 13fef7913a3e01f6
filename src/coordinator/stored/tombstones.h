#pragma once

#include "coordinator/common/context.h"

// A put of a backup's records may land after the backup has been removed or given up, and its blobs
// collected. Any farm may then find it, and farms share nothing but the store. So a backup gets a
// tombstone there before its pin goes, and one that has a tombstone never counts.

namespace ferry {

// `tombstones` is a listing of them all.
bool is_buried(const StoreKeys::Backup& backup, const std::vector<ObjectStore::Entry>& tombstones);
// The answer has the records of all farms' backups that have no tombstone.
void list_backups(ObjectStore& store, const ObjectStore::Done& done);
// Deletes a backup's records, or a pin, if the folder is still the farm's.
void remove_backup_object(LeaderContext& context, const Lifetime& lifetime, const std::string& key,
                          const ObjectStore::Done& done);

}  // namespace ferry
