#include "coordinator/api/awaited_uploads.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ferry::testing {
namespace {

class AwaitedUploadsTest : public ::testing::Test {
 protected:
  using Watch = std::weak_ptr<const void>;

  Watch await(const std::string& artist, const std::string& key, size_t blobs, Duration time = 1s) {
    const BlobHold hold = std::make_shared<int>();
    uploads_.await(artist, {key, hold, blobs, Instant{} + time});
    return hold;
  }

  AwaitedUploads uploads_;
};

TEST_F(AwaitedUploadsTest, AFloodIsBoundedAndTakesNothingFromAnotherArtist) {
  const Watch anns = await("ann", "sky", 700);
  std::vector<Watch> bobs(1000);
  for (size_t i = 0; i < bobs.size(); ++i) bobs[i] = await("bob", std::to_string(i), 700);
  EXPECT_FALSE(anns.expired());
  EXPECT_FALSE(bobs.back().expired());
  EXPECT_LE(700 * std::ranges::count(bobs, false, &Watch::expired), AwaitedUploads::kMostBlobs);
}

TEST_F(AwaitedUploadsTest, AHoldLastsUntilItsJobItsRepeatOrItsTime) {
  const Watch abandoned = await("ann", "a", 1);
  const Watch first_try = await("ann", "b", 1);
  const Watch repeat = await("ann", "b", 1, 2s);
  EXPECT_TRUE(first_try.expired());
  EXPECT_FALSE(abandoned.expired());
  uploads_.expire(Instant{} + 1s);
  EXPECT_TRUE(abandoned.expired());
  EXPECT_FALSE(repeat.expired());
  uploads_.finish("ann", "b");
  EXPECT_TRUE(repeat.expired());
}

}  // namespace
}  // namespace ferry::testing
