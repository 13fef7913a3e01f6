#pragma once

#include <cstdint>

// What the machine gives this process, and what the process has used.
namespace ferry {

// The machine's memory, or the tightest limit of the control groups that the process is in.
uint64_t memory_limit();

// On all threads, in user and kernel mode.
double cpu_seconds_used();
uint64_t peak_resident_bytes();

}  // namespace ferry
