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

inline constexpr size_t kMaxPagesInACall = 32;

}  // namespace ferry
