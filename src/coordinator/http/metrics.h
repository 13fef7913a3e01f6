#pragma once

#include <string>

#include "protocol/api.pb.h"

namespace ferry {

// Formats the metrics for Prometheus. Every coordinator reports on itself, and only the leader
// reports on the farm, so a sum over all of them counts nothing twice. docs/monitoring.md lists
// them.
std::string metrics_page(const pb::ApiResponse& answer);

}  // namespace ferry
