#pragma once

#include <span>

#include "base/hash.h"

namespace ferry {

// A Bloom filter of some blobs, which is small enough for etcd. It never misses one of them, and
// takes a few others for them: about 1 in 1,000 with up to 130,000 blobs, and 1 in 10 with 400,000.
class BlobFilter {
 public:
  explicit BlobFilter(std::span<const BlobId> ids);
  // Returns nothing for text that `encoded` did not give.
  static std::optional<BlobFilter> decode(std::string_view text);

  bool may_have(const BlobId& id) const;
  std::string encoded() const;

 private:
  BlobFilter() = default;

  size_t bit_of(const BlobId& id, uint32_t probe) const;

  uint8_t probes_ = 0;
  std::string bits_;
};

}  // namespace ferry
