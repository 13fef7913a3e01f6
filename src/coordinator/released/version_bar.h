#pragma once

#include "coordinator/election/election.h"

namespace ferry::released {

// 289be607 knows of no store, so it would lose what only that has, and it has no check by which a
// later version could turn it away. A farm with a store therefore has three records on which its
// leader exits while it loads them, before it hears any worker or client. d44ac740 sets them aside.
//
// This takes them out of `entries`, and returns those that etcd should have and lacks.
Election::Writes extract_store_bar(const CoordinatorOptions& options, Election::Entries& entries);

}  // namespace ferry::released
