#pragma once

#include <CLI/CLI.hpp>

namespace ferry {

// Lays out what --help prints, and ends it with the command's examples. Commands inherit it.
void set_up_help(CLI::App& program);

}  // namespace ferry
