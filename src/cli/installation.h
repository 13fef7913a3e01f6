#pragma once

#include <filesystem>

// Where the programs that make up a farm are, in a build tree, a system folder or a bundle.
namespace ferry {

// What to execute to start another ferry. Never use /proc/self/exe: in a bundle that is the loader.
std::filesystem::path own_program();

// The etcd beside this program, or else the first on PATH. Throws Failure.
std::filesystem::path find_etcd();

}  // namespace ferry
