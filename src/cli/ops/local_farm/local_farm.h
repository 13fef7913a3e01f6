#pragma once

#include "cli/ops/local_farm/farm_record.h"

// A whole farm on this machine's loopback, with all that it keeps in one folder.
namespace ferry {

// Changes to a farm's settings, or to the defaults if the farm is new.
struct FarmChanges {
  std::optional<uint32_t> workers;
  std::optional<uint64_t> worker_memory;
  std::optional<uint32_t> worker_threads;
  std::optional<std::string> replicas;
  std::optional<bool> cgroups;
  std::optional<uint32_t> copies;
  std::optional<std::string> store;
  std::optional<std::string> outputs;
  bool secure = false;  // Only for a new farm.
};

// Returns once the farm is ready. If it throws or is interrupted, it leaves nothing that it started
// running. A farm that is in the folder already is stopped first, and keeps its data.
FarmRecord start_local_farm(const std::filesystem::path& folder, const FarmChanges& changes);

// Waits for all the processes to end, and returns how many there were.
size_t stop_local_farm(const std::filesystem::path& folder);

}  // namespace ferry
