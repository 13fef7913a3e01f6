#pragma once

#include "coordinator/election/election.h"

// The releases up to 0.2.0 do not check which version last led a farm, and would misread or delete
// what this version stores. So etcd and every backup have a few records, called the bar, on which
// a leader of those releases logs the reason and exits, before it hears any worker or client.
// Later releases need no bar, because they call `refuse_a_later_farm`.
namespace ferry::released {

// Takes the bar out of `entries`, and returns those of its records that etcd lacks.
Election::Writes extract_version_bar(Election::Entries& entries);

// Returns the entries with the bar among them, as a backup stores them.
Election::Entries with_version_bar(Election::Entries entries);

}  // namespace ferry::released
