#pragma once

#include <cstdint>

namespace ferry {

// Forwarding a ray, with the waiting that it causes, costs about as much as copying this many bytes
// of a region. See journal/eager-replicas.md.
inline constexpr uint64_t kRentBytes = 384;

}  // namespace ferry
