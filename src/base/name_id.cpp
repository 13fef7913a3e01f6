#include "base/name_id.h"

#include <bit>
#include <cstring>

#include "base/hash.h"

namespace ferry {
namespace {

uint32_t murmur_hash3(std::string_view text) {
  const auto length = static_cast<uint32_t>(text.size());
  uint32_t hash = 0;
  while (!text.empty()) {
    const std::string_view bytes = text.substr(0, 4);
    text.remove_prefix(bytes.size());
    uint32_t word = 0;
    std::memcpy(&word, bytes.data(), bytes.size());
    hash ^= std::rotl(word * 0xcc9e2d51, 15) * 0x1b873593;
    if (bytes.size() == 4) hash = std::rotl(hash, 13) * 5 + 0xe6546b64;
  }
  hash ^= length;
  hash = (hash ^ hash >> 16) * 0x85ebca6b;
  hash = (hash ^ hash >> 13) * 0xc2b2ae35;
  return hash ^ hash >> 16;
}

}  // namespace

NameId name_id(std::string_view name) {
  const uint32_t hash = murmur_hash3(name);
  const uint32_t exponent = hash >> 23 & 0xff;
  return exponent == 0 || exponent == 0xff ? hash ^ 1 << 23 : hash;
}

NameKey name_key(std::string_view name) { return hash_text(name) << 32 | name_id(name); }

}  // namespace ferry
