#pragma once

#include <filesystem>

// Control groups, of version 1 or 2, by which the kernel enforces a worker's cap. They are made
// inside the caller's own, so that any limit on the caller still binds the farm.
namespace ferry {

// Throws Failure if the caller has none, or may not divide it.
std::filesystem::path own_memory_cgroup();

// The group gets no swap, which would hide an excess. Throws Failure.
void make_memory_cgroup(const std::filesystem::path& group, uint64_t bytes);

// Does nothing if it is not there, or is still in use.
void remove_memory_cgroup(const std::filesystem::path& group);

}  // namespace ferry
