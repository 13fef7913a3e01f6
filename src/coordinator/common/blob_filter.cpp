#include "coordinator/common/blob_filter.h"

#include <algorithm>

#include "base/units.h"
#include "store/byte_stream.h"

namespace ferry {
namespace {

constexpr size_t kBytesABlob = 2;
constexpr size_t kLeastBytes = kKilobyte;
constexpr size_t kMostBytes = 256 * kKilobyte;
constexpr size_t kMostProbes = 8;

// A later layout must change the seed, so that neither version takes the other's for its own.
uint64_t checksum_of(std::string_view text) { return hash_bytes(bytes_of(text), 1); }

}  // namespace

BlobFilter::BlobFilter(std::span<const BlobId> ids)
    : bits_(std::clamp(kBytesABlob * ids.size(), kLeastBytes, kMostBytes), '\0') {
  // The best number of probes sets half of the bits.
  probes_ =
      static_cast<uint8_t>(std::clamp<size_t>(6 * bits_.size() / (ids.size() + 1), 1, kMostProbes));
  for (const BlobId& id : ids) {
    for (uint32_t probe = 0; probe < probes_; ++probe) {
      const size_t bit = bit_of(id, probe);
      bits_[bit / 8] = static_cast<char>(bits_[bit / 8] | 1 << bit % 8);
    }
  }
}

size_t BlobFilter::bit_of(const BlobId& id, uint32_t probe) const {
  return hash_of(id.high, id.low, probe) % (8 * bits_.size());
}

bool BlobFilter::may_have(const BlobId& id) const {
  for (uint32_t probe = 0; probe < probes_; ++probe) {
    const size_t bit = bit_of(id, probe);
    if ((static_cast<uint8_t>(bits_[bit / 8]) >> bit % 8 & 1) == 0) return false;
  }
  return true;
}

std::string BlobFilter::encoded() const {
  const std::string body = static_cast<char>(probes_) + bits_;
  Bytes checksum;
  put(checksum, checksum_of(body));
  return std::string(text_of(checksum)) + body;
}

std::optional<BlobFilter> BlobFilter::decode(std::string_view text) {
  if (text.size() <= sizeof(uint64_t) + kLeastBytes) return std::nullopt;
  const std::string_view body = text.substr(sizeof(uint64_t));
  if (ByteReader(bytes_of(text)).get<uint64_t>() != checksum_of(body)) return std::nullopt;
  BlobFilter filter;
  filter.probes_ = static_cast<uint8_t>(body[0]);
  filter.bits_ = body.substr(1);
  return filter;
}

}  // namespace ferry
