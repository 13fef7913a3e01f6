#include "base/system/settled_bytes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "base/system/resources.h"
#include "base/units.h"

namespace ferry {
namespace {

TEST(SettledBytes, KeepTheirContentsAndGiveBackTheirMemoryOneByOne) {
  const auto contents = [](size_t number) {
    return Bytes(number == 301 ? 70 * kMegabyte : 1 + number * 1001,
                 static_cast<uint8_t>(number | 1));
  };
  SettledBytes::allow_huge_pages(kGigabyte);
  std::deque<std::optional<SettledBytes>> all(500);
  for (size_t number = 0; number < all.size(); ++number)
    all[number].emplace(SettledBytes::in_huge_pages(contents(number)));
  SettledBytes::allow_huge_pages(0);

  const uint64_t before = resident_bytes();
  uint64_t freed = 0;
  for (size_t number = 100; number < all.size(); number += 2) {
    freed += all[number]->view().size();
    all[number].reset();
  }
  EXPECT_LT(resident_bytes() + freed / 2, before);
  for (size_t number = 0; number < all.size(); ++number) {
    if (!all[number]) continue;
    ASSERT_TRUE(std::ranges::equal(all[number]->view(), contents(number))) << number;
  }
}

}  // namespace
}  // namespace ferry
