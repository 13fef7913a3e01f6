#pragma once

#include "cli/local_farm/farm_record.h"

// Raft assumes that a member never forgets. One whose data is gone or old must not come back as
// itself: it would vote as if it had never promised anything. So it leaves, and joins as a new one.
namespace ferry {

// Once this file exists, a member without data has lost it, and is not just new.
std::filesystem::path etcd_formed_mark(const FarmRecord& farm);

// Throws Failure if too many members have lost their data for the rest to replace them.
void check_etcd_data(const FarmRecord& farm);

// Turns this process into etcd, after replacing the member if need be. Without data, it waits for
// as long as the `others`, given by their client URLs, have no quorum.
[[noreturn]] void become_etcd(const Command& etcd, const std::vector<std::string>& others,
                              bool is_first_start);

// Whether the member at this client URL has caught up, and has a quorum.
bool etcd_serves(const std::string& url);

// What follows the option in the command. Throws BadInput if nothing does.
const std::string& option_of(const Command& command, std::string_view name);

}  // namespace ferry
