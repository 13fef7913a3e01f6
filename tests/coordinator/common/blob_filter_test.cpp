#include "coordinator/common/blob_filter.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/units.h"

namespace ferry::testing {
namespace {

std::vector<BlobId> ids(uint64_t count, uint64_t seed) {
  std::vector<BlobId> drawn;
  while (drawn.size() < count) drawn.push_back({hash_of(seed, drawn.size()), seed});
  return drawn;
}

TEST(BlobFilter, MissesNoneOfItsBlobsAndTakesFewOthersForThem) {
  for (const auto& [count, most_mistaken] : {std::pair{0, 0}, {10'000, 20}, {400'000, 1000}}) {
    const std::string text = BlobFilter(ids(count, 1)).encoded();
    EXPECT_LT(text.size(), 257 * kKilobyte);
    const BlobFilter filter = BlobFilter::decode(text).value();
    const auto may_have = [&](const BlobId& id) { return filter.may_have(id); };
    EXPECT_TRUE(std::ranges::all_of(ids(count, 1), may_have));
    EXPECT_LE(std::ranges::count_if(ids(10'000, 2), may_have), most_mistaken);
  }
}

TEST(BlobFilter, IsNotTakenFromDamagedText) {
  std::string text = BlobFilter(ids(100, 1)).encoded();
  EXPECT_FALSE(BlobFilter::decode(""));
  EXPECT_FALSE(BlobFilter::decode(text.substr(1)));
  text.back() ^= 1;
  EXPECT_FALSE(BlobFilter::decode(text));
}

}  // namespace
}  // namespace ferry::testing
