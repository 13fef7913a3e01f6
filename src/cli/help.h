#pragma once

#include <CLI/CLI.hpp>
#include <string>

namespace ferry {

// Returns the command as typed, such as "ferry farm up ", with a space after it.
std::string words_of(const CLI::App* command);

// Lays out what --help prints, and ends it with the command's examples. Commands inherit it.
void set_up_help(CLI::App& program);

}  // namespace ferry
