#pragma once

#include "base/units.h"

namespace ferry {

// Below the size from which the allocator goes to the system for each block.
inline constexpr size_t kBatchBytes = 120 * kKilobyte;

template <typename T>
inline constexpr size_t kRecordsInBatch = kBatchBytes / sizeof(T);

}  // namespace ferry
