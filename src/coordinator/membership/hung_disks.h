#pragma once

#include <vector>

#include "runtime/runtime.h"

namespace ferry {

// The failure detector for workers' disks. Each worker reports its disk wait: the longest that one
// call to its disk has lately gone without progress. This returns the wait from which a disk counts
// as hung, given the waits of the workers that are up.
//
// The timeout is kLeastDiskTimeout on a farm whose typical disk is responsive. It grows with the
// median wait, because a load that saturates most disks (a big generate, or a shared volume) is not
// the fault of any of them, and taking workers out would only add repairs to that load. It never
// passes a minute, so that jobs say why they wait even if every disk has hung.
Duration disk_timeout(std::vector<Duration> waits);

}  // namespace ferry
