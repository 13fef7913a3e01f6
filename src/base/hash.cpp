#include "base/hash.h"

// OpenSSL's newer interface would load its providers, which costs a small worker megabytes.
#define OPENSSL_API_COMPAT 10101

#include <fmt/core.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include <array>
#include <charconv>

namespace ferry {
namespace {

using Digest = std::array<uint8_t, SHA256_DIGEST_LENGTH>;

Digest digest_of(SHA256_CTX state) {
  Digest digest{};
  SHA256_Final(digest.data(), &state);
  return digest;
}

Digest digest_of(ByteView bytes) {
  SHA256_CTX state;
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  return digest_of(state);
}

BlobId id_of(const Digest& digest) {
  BlobId id;
  for (size_t i = 0; i < sizeof(id.high); ++i) {
    id.high = id.high << 8 | digest[i];
    id.low = id.low << 8 | digest[i + sizeof(id.high)];
  }
  return id;
}

}  // namespace

uint64_t hash_bytes(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

BlobId BlobId::of(ByteView bytes) { return id_of(digest_of(bytes)); }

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

BlobHasher::BlobHasher() : state_(new SHA256_CTX, [](SHA256_CTX* state) { delete state; }) {
  SHA256_Init(state_.get());
}

void BlobHasher::add(ByteView piece) { SHA256_Update(state_.get(), piece.data(), piece.size()); }

BlobId BlobHasher::id() const { return id_of(digest_of(*state_)); }

}  // namespace ferry
