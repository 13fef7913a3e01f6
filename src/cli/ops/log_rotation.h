#pragma once

#include <filesystem>
#include <thread>

#include "base/units.h"

namespace ferry {

inline constexpr uint64_t kMaxLogBytes = 4 * kMegabyte;

// Empties each node's ROLE-NAME.log that is over the limit, and leaves its end in ROLE-NAME.log.1.
// The writers, which may be etcd, need not know, so long as they append. A line written meanwhile
// may be lost.
void rotate_logs(const std::filesystem::path& folder);

// Rotates the logs every few seconds, until the thread is destroyed. Several processes may do so in
// one folder.
std::jthread keep_rotating_logs(const std::filesystem::path& folder);

}  // namespace ferry
