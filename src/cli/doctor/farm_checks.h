#pragma once

#include <optional>

#include "cli/doctor/findings.h"
#include "client/farm_client.h"

namespace ferry {

// What came of asking one coordinator about itself.
struct Visit {
  std::string url;
  std::optional<pb::CoordinatorInfo> info;
  std::string error;
  double clock_offset = 0;  // Seconds ahead of this machine, at the least.
};

std::vector<Visit> visit_coordinators(const FarmAddress& farm);

Findings check_farm(const std::vector<Visit>& visits);

}  // namespace ferry
