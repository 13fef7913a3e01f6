#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"

// OpenSSL's primitives, on Ferry's types.
namespace ferry {

using Bits256 = std::array<uint8_t, 32>;

// Returns random bits that are strong enough for a key.
Bits256 draw_secret();
Bits256 sha256(ByteView bytes);
Bits256 hmac_sha256(ByteView key, ByteView bytes);
// Returns the digest's 16 bytes, or none where the system's policy forbids MD5.
std::string md5(ByteView bytes);
// Both of those, for bytes that come in pieces. `next` returns an empty piece at the end.
std::pair<Bits256, std::string> sha256_and_md5(const std::function<ByteView()>& next);
// Compares in constant time.
bool same_secret(const Bits256& a, const Bits256& b);

std::string to_base64(std::string_view plain);
std::optional<std::string> from_base64(std::string_view text);

std::string to_hex(const Bits256& bits);
std::optional<Bits256> from_hex(std::string_view text);

}  // namespace ferry
