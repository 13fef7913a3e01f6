#include "render/film/mattes.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

TEST(Mattes, ForgetTheLeastSeenOnlyAtTheEndOfARound) {
  Mattes mattes;
  for (const Pixel pixel : {Pixel{0, 0}, Pixel{1, 0}}) {
    for (NameId object = 1; object <= 40; ++object) mattes.add({pixel, object, 1});
    for (int again = 0; again < 500; ++again) mattes.add({pixel, 40, 1});
  }
  mattes.settle(50);
  EXPECT_EQ(mattes.ranked().size(), 80);
  mattes.settle(64);
  const std::vector<Mattes::Cover> covers = mattes.ranked();
  ASSERT_EQ(covers.size(), 2 * Mattes::kRemembered);
  EXPECT_EQ(covers[Mattes::kRemembered], (Mattes::Cover{{1, 0}, 40, 501}));
  EXPECT_EQ(covers.back(), (Mattes::Cover{{1, 0}, 15, 1}));
}

}  // namespace
}  // namespace ferry
