#include "worker/tiles/familiar_victims.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

TEST(FamiliarVictims, EachViewHasItsOwnWithTheMostRecentFirst) {
  FamiliarVictims familiar;
  for (const WorkerNumber victim : {1, 2, 3, 1}) familiar.note("aerial", victim);
  familiar.note("street", 7);
  EXPECT_THAT(familiar.of("aerial"), ElementsAre(1, 3, 2));
  EXPECT_FALSE(familiar.contains("street", 1));
}

TEST(FamiliarVictims, TheOldestAreForgotten) {
  FamiliarVictims familiar;
  for (WorkerNumber victim = 0; victim <= FamiliarVictims::kMaxVictims; ++victim)
    familiar.note("first", victim);
  EXPECT_FALSE(familiar.contains("first", 0));
  EXPECT_TRUE(familiar.contains("first", 1));
  for (size_t view = 0; view < FamiliarVictims::kMaxViews; ++view)
    familiar.note(std::to_string(view), 1);
  EXPECT_THAT(familiar.of("first"), IsEmpty());
}

}  // namespace
}  // namespace ferry
