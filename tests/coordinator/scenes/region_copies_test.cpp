#include "coordinator/scenes/region_copies.h"

#include <gmock/gmock.h>

#include "coordinator/candidate.h"

namespace ferry::testing {
namespace {

class LostRegion : public ::testing::Test {
 protected:
  // Its two holders are down, and two stand-ins wait for a source.
  LostRegion() {
    for (const WorkerNumber holder : {0, 1}) copies_.hear(holder, {0});
    for (const WorkerNumber holder : {0, 1}) workers_.silence(holder);
    copies_.survey();
  }

  TestMembership workers_{{"a", "b", "c", "d", "e", "f", "g", "h"}};
  RegionCopies copies_{workers_.context(), workers_.get(), {{0, 1, 2, 3}}, kMegabyte};
};

TEST_F(LostRegion, KeepsTheHoldersThatHadAllOfItHoweverManyHaveItsOwnBlob) {
  const std::vector<WorkerNumber> finders = {4, 5, 6, 7};
  for (size_t search = 0; search < finders.size(); ++search) copies_.adopt(0, finders);
  EXPECT_THAT(copies_.placement()[0], ::testing::ElementsAre(0, 1, 5, 4));
}

TEST_F(LostRegion, IsALastCopyUntilAWorkerInServiceHasIt) {
  EXPECT_EQ(copies_.count_last_copies_on(0), 1);
  EXPECT_EQ(copies_.count_last_copies_on(2), 0);
  copies_.hear(2, {0});
  EXPECT_EQ(copies_.count_last_copies_on(0), 0);
}

}  // namespace
}  // namespace ferry::testing
