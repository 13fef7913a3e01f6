#pragma once

#include <openssl/types.h>

#include <memory>

#include "net/crypto.h"

namespace ferry {

// One end of one connection's AES-256-GCM. Records are numbered, as in TLS, so one that is changed,
// dropped, repeated or out of its turn does not open. No two connections may have the same key.
class LinkCipher {
 public:
  using Tag = std::array<uint8_t, 16>;

  // A link may live for months, and GCM's margin shrinks with all that one key has sealed.
  static constexpr uint64_t kBytesPerKey = uint64_t{1} << 30;

  explicit LinkCipher(const Bits256& key);

  // Both work in place. After one record has failed to open, give up the connection.
  Tag seal(std::span<uint8_t> record);
  bool open(std::span<uint8_t> record, Tag tag);

 private:
  enum class Direction { kOpen = 0, kSeal = 1 };

  bool apply(Direction direction, std::span<uint8_t> record, Tag& tag);

  Bits256 key_;
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
  uint64_t records_ = 0;
  uint64_t bytes_under_key_ = 0;
};

}  // namespace ferry
