#pragma once

#include <filesystem>
#include <string>
#include <vector>

// Where the programs that make up a farm are, in a build tree, a system folder or a bundle.
namespace ferry {

// What to execute to start another ferry. Never use /proc/self/exe: in a bundle that is the loader.
std::filesystem::path own_program();

// The etcd beside this program, or else the first on PATH. Throws Failure.
std::filesystem::path find_etcd();

// The command that started a process, given its command line, which a bundle's launcher rewrites.
std::vector<std::string> as_typed(std::vector<std::string> command_line);

}  // namespace ferry
