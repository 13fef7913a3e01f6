#pragma once

#include "base/hash.h"

namespace ferry {

// A texture page, as workers ask each other for it.
struct PageName {
  BlobId texture;
  uint32_t offset = 0;
  uint32_t bytes = 0;
  uint64_t fingerprint = 0;  // The texture's, which the page's checksum covers.

  friend auto operator<=>(const PageName&, const PageName&) = default;
};
static_assert(sizeof(PageName) == 32);

// Where the four texels of one lookup lie in their page, as in a TexelQuad. Zero is the whole page.
struct QuadPlace {
  uint32_t bits = 0;

  static QuadPlace of(uint32_t first, uint32_t stride) { return {stride << 16 | first}; }
  uint32_t first() const { return bits & 0xffff; }
  uint32_t stride() const { return bits >> 16; }

  explicit operator bool() const { return bits != 0; }
  friend auto operator<=>(QuadPlace, QuadPlace) = default;
};

inline constexpr size_t kMaxPagesInACall = 32;

}  // namespace ferry
