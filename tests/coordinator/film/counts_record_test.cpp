#include "coordinator/film/counts_record.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry {
namespace {

TEST(CountsRecord, ComesBackAsItWasInAFewBitsATile) {
  Random random(1);
  for (const uint32_t values : {1, 2, 3, 4, 5, 300}) {
    std::vector<uint32_t> counts(8161);
    for (uint32_t& count : counts) count = 32 + 32 * random.below(values);
    const pb::CountsRecord record = encode_counts(counts);
    EXPECT_EQ(decode_counts(record, 8161, 32), counts);
    EXPECT_LE(record.indices().size(), 1021 * std::bit_width(values - 1));
  }
}

}  // namespace
}  // namespace ferry
