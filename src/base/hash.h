#pragma once

#include <compare>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"

struct SHA256state_st;

namespace ferry {

// A bijection in which every input bit affects every output bit (the SplitMix64 finalizer).
constexpr uint64_t scramble(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// Of a sequence of integers; their order matters.
template <typename... Integers>
constexpr uint64_t hash_of(Integers... values) {
  uint64_t state = 0;
  ((state = scramble(state + 0x9e3779b97f4a7c15 + static_cast<uint64_t>(values))), ...);
  return state;
}

// In [0, 1), from the high bits.
constexpr float unit_float(uint64_t hash) { return static_cast<float>(hash >> 40) * 0x1p-24f; }

// Fast, and good against accidents only: it is easy to make two inputs with the same hash.
uint64_t hash_bytes(ByteView bytes, uint64_t seed = 0);
inline uint64_t hash_text(std::string_view text) { return hash_bytes(bytes_of(text)); }

// The name of some bytes, and their checksum: the first 128 bits of their SHA-256. Nobody can make
// other bytes with the same name.
struct BlobId {
  uint64_t high = 0;
  uint64_t low = 0;

  static BlobId of(ByteView bytes);
  static std::optional<BlobId> parse(std::string_view hex);
  std::string hex() const;

  friend auto operator<=>(const BlobId&, const BlobId&) = default;
};

// BlobId::of, for bytes that come in pieces.
class BlobHasher {
 public:
  BlobHasher();
  void add(ByteView piece);
  BlobId id() const;

 private:
  std::unique_ptr<SHA256state_st, void (*)(SHA256state_st*)> state_;
};

}  // namespace ferry

template <>
struct std::hash<ferry::BlobId> {
  size_t operator()(const ferry::BlobId& id) const { return id.low; }
};
