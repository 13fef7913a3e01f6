#pragma once

#include "base/bytes.h"
#include "coordinator/election/election.h"

// A farm's records, as a backup holds them. Both of these are too slow for the loop.
namespace ferry {

Bytes encode_snapshot(const Election::Entries& records);
// Throws BadInput if it is damaged.
Election::Entries decode_snapshot(ByteView bytes);

}  // namespace ferry
