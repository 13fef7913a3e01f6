#pragma once

#include "cli/ops/local_farm/farm_record.h"

namespace ferry {

// What keeps a farm from being ready.
struct Holdup {
  const FarmProcess& process;  // Its log may say why.
  std::string what;
};

// Returns nothing if every coordinator answers, and one of them leads and has heard from every
// worker and etcd member.
std::optional<Holdup> find_holdup(const FarmRecord& farm);

}  // namespace ferry
