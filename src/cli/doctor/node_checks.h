#pragma once

#include <CLI/CLI.hpp>

#include "cli/doctor/findings.h"

namespace ferry {

// Whether a node could run well here. `role` is its command, with the config file applied.
Findings check_node(const CLI::App& role);

}  // namespace ferry
