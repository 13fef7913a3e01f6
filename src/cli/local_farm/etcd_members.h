#pragma once

#include "cli/local_farm/readiness.h"

// Raft assumes that a member never forgets. One whose data is gone must not come back as itself: it
// would vote as if it had never promised anything. So it is removed, and joins again as a new
// member.
namespace ferry {

// From then on, a member without data has lost it, and is not just starting for the first time.
void note_etcd_formed(const FarmRecord& farm);

// The member that has lost its data, with its command changed to join the others, or null. Throws
// Failure if too few are left.
FarmProcess* plan_etcd_replacement(FarmRecord& farm);

// Has the other members, which must be running, expect a new one in its place. Returns why they
// would not, or nothing. It may be repeated until they do.
std::optional<Holdup> make_room_in_etcd(const FarmRecord& farm, const FarmProcess& member);

}  // namespace ferry
