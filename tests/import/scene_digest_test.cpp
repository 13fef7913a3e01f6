#include "import/scene_digest.h"

#include <gtest/gtest.h>

#include "import/recording_sink.h"

namespace ferry::testing {
namespace {

uint64_t digest_of_instance(std::string_view object, double travel) {
  RecordingSink sink;
  SceneDigest digest(sink, SceneDigest::Mode::kShotOnly);
  const std::array keys = {Transform{}, Transform::translate({travel, 0, 0})};
  digest.add_instance(1, 2, Course(keys), "here", object, 0);
  return digest.value();
}

TEST(SceneDigest, CoversAllOfAnInstanceWhateverItsIdDoes) {
  EXPECT_EQ(digest_of_instance("boat", 1), digest_of_instance("boat", 1));
  EXPECT_NE(digest_of_instance("boat", 1), digest_of_instance("raft", 1));
  EXPECT_NE(digest_of_instance("boat", 1), digest_of_instance("boat", 2));
}

}  // namespace
}  // namespace ferry::testing
