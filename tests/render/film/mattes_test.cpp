#include "render/film/mattes.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(Mattes, ForgetTheLeastSeenAtTheEndOfARound) {
  Mattes mattes;
  for (const Pixel pixel : {Pixel{1, 0}, Pixel{0, 0}}) {
    for (NameId object = 1; object <= 40; ++object) mattes.add({pixel, object, 1});
    for (int again = 0; again < 500; ++again) mattes.add({pixel, 40, 1});
  }
  EXPECT_EQ(mattes.listed().size(), 80);
  mattes.settle();
  const std::vector<Cover> covers = mattes.listed();
  ASSERT_EQ(covers.size(), 2 * Mattes::kRemembered);
  EXPECT_EQ(covers[Mattes::kRemembered], (Cover{{1, 0}, 40, 501}));
  EXPECT_EQ(covers.back(), (Cover{{1, 0}, 15, 1}));
}

}  // namespace
}  // namespace ferry
