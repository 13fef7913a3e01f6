#pragma once

#include "cli/options/farm_option.h"

namespace ferry {

// Shows a sequence's progress until it has ended. Throws unless all its files were written.
void await_sequence(FarmClient& farm, const FarmOption& option, uint32_t number);

}  // namespace ferry
