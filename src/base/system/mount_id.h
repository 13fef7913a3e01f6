#pragma once

namespace ferry {

// STATX_MNT_ID_UNIQUE. Before Linux 6.8 there is only the plain id, which the next mount may reuse.
constexpr unsigned kUniqueMountId = 0x4000;

}  // namespace ferry
