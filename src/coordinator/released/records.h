#pragma once

#include "coordinator/election/election.h"

// Knows of records which Ferry does not write any more (docs/formats.md). Those
// of 289be607 are read as they are.
namespace ferry::released {

// Throws Failure, naming them, if etcd has records from before the first release. A leader would
// take their scenes, shots and images for garbage.
void refuse_unreleased_records(const Election::Entries& entries);

}  // namespace ferry::released
