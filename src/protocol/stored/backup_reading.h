#pragma once

#include "protocol/stored/store_link.h"

namespace ferry {

// Reads a backup from the store, a part at a time, and checks the hash that ends it. It answers
// once, with an error unless the backup is whole. The link must outlive the answer.
//
// If the key is that of a probe, the answer's data is that probe as this node finds it.
void read_backup(Runtime& runtime, StoreLink& store, const pb::ReadBackup& request,
                 Endpoint::Respond respond);

}  // namespace ferry
