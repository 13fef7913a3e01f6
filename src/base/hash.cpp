#include "base/hash.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <charconv>

namespace ferry {

uint64_t hash_bytes(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

BlobId BlobId::of(ByteView bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

std::optional<BlobId> BlobId::parse(std::string_view hex) {
  const auto parse_half = [](const char* digits, uint64_t& value) {
    return std::from_chars(digits, digits + 16, value, 16).ptr == digits + 16;
  };
  BlobId id;
  if (hex.size() == 32 && parse_half(hex.data(), id.high) && parse_half(hex.data() + 16, id.low)) {
    return id;
  }
  return std::nullopt;
}

std::string BlobId::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

BlobHasher::BlobHasher()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  if (!state_) throw std::bad_alloc();
  XXH3_128bits_reset(state_.get());
}

void BlobHasher::add(ByteView piece) {
  XXH3_128bits_update(state_.get(), piece.data(), piece.size());
}

BlobId BlobHasher::id() const {
  const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
  return {hash.high64, hash.low64};
}

}  // namespace ferry
