#pragma once

#include "base/hash.h"

namespace ferry {

// A texture page, as workers ask each other for it.
struct PageName {
  BlobId texture;
  uint32_t offset = 0;
  uint32_t bytes = 0;

  friend auto operator<=>(const PageName&, const PageName&) = default;
};
static_assert(sizeof(PageName) == 24);

inline constexpr size_t kMaxPagesInACall = 32;

}  // namespace ferry
