#pragma once

#include <span>
#include <vector>

#include "protocol/records.pb.h"

// Encodes each tile's sample count for etcd. A 4K frame in the middle of a pass takes 2 KB.
namespace ferry {

pb::CountsRecord encode_counts(std::span<const uint32_t> counts);
// An empty record means that every tile has `uniform_count`.
std::vector<uint32_t> decode_counts(const pb::CountsRecord& record, uint32_t tiles,
                                    uint32_t uniform_count);

}  // namespace ferry
