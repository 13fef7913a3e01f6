#include "net/crypto.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <charconv>

#include "net/openssl.h"

namespace ferry {

Bits256 draw_secret() {
  Bits256 secret;
  checked(RAND_bytes(secret.data(), secret.size()) == 1);
  return secret;
}

Bits256 sha256(ByteView bytes) {
  Bits256 digest;
  checked(SHA256(bytes.data(), bytes.size(), digest.data()));
  return digest;
}

Bits256 hmac_sha256(ByteView key, ByteView bytes) {
  Bits256 digest;
  checked(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes.data(), bytes.size(),
               digest.data(), nullptr));
  return digest;
}

std::string md5(ByteView bytes) {
  std::array<uint8_t, 16> digest{};
  if (EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1)
    return std::string(text_of(digest));
  ERR_clear_error();
  return {};
}

std::pair<Bits256, std::string> sha256_and_md5(const std::function<ByteView()>& next) {
  const auto strong = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  const auto weak = owned(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  checked(EVP_DigestInit(strong.get(), EVP_sha256()));
  const bool has_md5 = EVP_DigestInit(weak.get(), EVP_md5()) == 1;
  ERR_clear_error();
  for (ByteView piece = next(); !piece.empty(); piece = next()) {
    checked(EVP_DigestUpdate(strong.get(), piece.data(), piece.size()));
    if (has_md5) checked(EVP_DigestUpdate(weak.get(), piece.data(), piece.size()));
  }
  Bits256 first;
  checked(EVP_DigestFinal(strong.get(), first.data(), nullptr));
  if (!has_md5) return {first, ""};
  std::array<uint8_t, 16> second{};
  checked(EVP_DigestFinal(weak.get(), second.data(), nullptr));
  return {first, std::string(text_of(second))};
}

bool same_secret(const Bits256& a, const Bits256& b) {
  return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

std::string to_base64(std::string_view plain) {
  Bytes text((plain.size() + 2) / 3 * 4 + 1);
  text.resize(EVP_EncodeBlock(text.data(), bytes_of(plain).data(), static_cast<int>(plain.size())));
  return std::string(text_of(text));
}

std::optional<std::string> from_base64(std::string_view text) {
  Bytes plain(text.size());
  const int padded =
      EVP_DecodeBlock(plain.data(), bytes_of(text).data(), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0;
  if (padded < padding) return std::nullopt;
  return std::string(text_of(plain).substr(0, padded - padding));
}

std::string to_hex(const Bits256& bits) { return fmt::format("{:02x}", fmt::join(bits, "")); }

std::optional<Bits256> from_hex(std::string_view text) {
  Bits256 bits;
  if (text.size() != 2 * bits.size()) return std::nullopt;
  for (size_t i = 0; i < bits.size(); ++i) {
    const char* digits = &text[2 * i];
    if (std::from_chars(digits, digits + 2, bits[i], 16).ptr != digits + 2) return std::nullopt;
  }
  return bits;
}

}  // namespace ferry
