#pragma once

#include <string>

#include "protocol/api.pb.h"

namespace ferry {

// HTML that refreshes itself, from the answer to a FarmRequest. A standby's leads to the leader's.
std::string status_page(const pb::ApiResponse& answer);

}  // namespace ferry
