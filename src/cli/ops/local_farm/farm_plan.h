#pragma once

#include "cli/ops/local_farm/farm_record.h"
#include "cli/ops/port_blocks.h"

namespace ferry {

size_t ports_needed(const FarmSettings& settings);

// Fills in a farm's addresses and processes, given its folder and settings. It keeps any etcd peers
// that it has. Nothing is started. `ferry` is the program that every process is to run.
void plan_farm(FarmRecord& farm, const std::string& ferry, const PortBlocks& ports);

}  // namespace ferry
