#pragma once

#include <string>

#include "protocol/api.pb.h"

namespace ferry {

// For Prometheus. Every coordinator tells of itself, and only the leader of the farm, so a sum over
// all of them counts nothing twice. docs/monitoring.md lists the names.
std::string metrics_page(const pb::ApiResponse& answer);

}  // namespace ferry
