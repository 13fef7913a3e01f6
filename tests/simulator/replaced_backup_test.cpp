#include <gmock/gmock.h>

#include "simulator/two_farms.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

// The old farm is lost while it puts the records of a second backup, and is restored from the
// first.
class BackupOfAReplacedFarm : public TwoFarms {
 protected:
  void SetUp() override {
    ASSERT_TRUE(old_.renders(city_));
    ASSERT_EQ(old_.back_up(), "");
    old_.gate = [](auto&, std::string_view verb, const std::string& key) {
      return verb == "put" && has(key, "backups/") ? Fate::kIsDelayed : Fate::kPasses;
    };
    old_.ask(later_, [&] { return !old_.delayed.empty(); });
    ASSERT_EQ(old_.delayed.size(), 1);
    old_.stop(kCoordinator);
    old_.gate = nullptr;
    ASSERT_EQ(new_.restore(), "");
  }

  const pb::ApiRequest later_ = Site::backup_change(pb::BackupChange::MAKE, "later");
};

TEST_F(BackupOfAReplacedFarm, IsNotPutBeforeThatHasSeenTheClaims) {
  old_.gate = [](auto&, auto, const std::string& key) {
    return has(key, "/claims/") ? Fate::kFails : Fate::kPasses;
  };
  old_.start(kCoordinator);
  EXPECT_NE(old_.ask(later_).status(), pb::ApiResponse::OK);
  EXPECT_EQ(objects_with("backups/"), 1);
}

TEST_F(BackupOfAReplacedFarm, IsNotFinishedByTheNextLeaderOnceItIsRefused) {
  old_.start(kCoordinator);
  EXPECT_THAT(old_.ask(later_).message(), HasSubstr("has been restored"));
  old_.run_for(5s);
  old_.land_delayed_calls();
  old_.stop(kCoordinator);
  old_.start(kCoordinator);
  old_.run_for(10s);
  EXPECT_EQ(old_.list_backups().backups_size(), 1);
}

}  // namespace
}  // namespace ferry::simulator
