#pragma once

#include "protocol/sequence.pb.h"

namespace ferry {

// After etcd has gone back in time, a sequence may have gone on in two histories. This returns a
// record that loses nothing of either: the frames that were sent, those that were finished, an
// ending, and the later change of its pause and priority. Merging a record again changes nothing.
pb::SequenceRecord merged_sequence(const pb::SequenceRecord& known,
                                   const pb::SequenceRecord& forgotten);

}  // namespace ferry
