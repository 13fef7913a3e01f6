#include "base/system/record_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <memory>
#include <set>

#include "base/units.h"

namespace ferry {
namespace {

TEST(RecordPool, KeepsRecordsApartAcrossSlabsAndUsesTheirPlacesAgain) {
  using Record = std::array<uint32_t, 190>;
  const auto make = [](uint32_t number) {
    auto record = std::allocate_shared<Record>(PooledAllocator<Record>());
    record->fill(number);
    return record;
  };
  std::vector<std::shared_ptr<Record>> all;
  for (uint32_t number = 0; number < 6000; ++number) all.push_back(make(number));
  std::set<const Record*> places;
  for (size_t number = 0; number < all.size(); number += 2) {
    places.insert(all[number].get());
    all[number].reset();
  }
  for (uint32_t number = 0; number < all.size(); number += 2) {
    all[number] = make(number);
    ASSERT_EQ(places.erase(all[number].get()), 1);
  }
  for (uint32_t number = 0; number < all.size(); ++number)
    ASSERT_EQ(std::ranges::count(*all[number], number), Record().size());
}

TEST(Reservation, ThatMayTakeHugePagesStartsOne) {
  Reservation::allow_huge_pages(kGigabyte);
  const Reservation reservation(kHugePageBytes + 1);
  Reservation::allow_huge_pages(0);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(reservation.start()) % kHugePageBytes, 0);
  EXPECT_EQ(static_cast<const char*>(reservation.start())[kHugePageBytes], 0);
}

}  // namespace
}  // namespace ferry
