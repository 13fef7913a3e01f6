// What a farm makes of an old etcd, an old file of tokens, or a coordinator's old options.

#include <gmock/gmock.h>

#include "simulator/two_farms.h"

namespace ferry::simulator {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Digests = std::set<std::string>;

class OldState : public TwoFarms {
 protected:
  static void give_tokens(Site& site, Digests& revoked) {
    site.farm.configure = [&revoked](CoordinatorOptions& options) {
      options.pool_revocations = [&revoked](const Digests& more) {
        revoked.insert(more.begin(), more.end());
        return revoked;
      };
    };
  }
  void go_back_to(const std::map<std::string, std::string>& entries) {
    old_.stop(kCoordinator);
    old_.run_for(1s);
    old_.farm.etcd.go_back_to(entries);
    old_revoked_.clear();
    old_.start(kCoordinator);
  }
  // Returns where the store then is.
  std::string lead_with(size_t coordinator, const std::string& store) {
    old_.stop(kCoordinator);
    old_.farm.store_location = store;
    old_.farm.start(*old_.farm.remaining(kCoordinator)[coordinator]);
    old_.run_for(20s);
    return record().store();
  }
  pb::FarmRecord record() const {
    pb::FarmRecord farm;
    farm.ParseFromString(old_.farm.etcd.entries().at("/ferry/data/farm"));
    return farm;
  }

  Digests old_revoked_;
  Digests new_revoked_;
};

TEST_F(OldState, TokensRevokedBeforeAndAfterABackupStaySoWhenItIsRestored) {
  give_tokens(old_, old_revoked_);
  give_tokens(new_, new_revoked_);
  old_.run_for(10s);
  old_.gate = [](auto&, auto, const std::string& key) {
    return key.ends_with("/ann") ? Fate::kFails : Fate::kPasses;
  };
  old_revoked_.insert("ann");
  ASSERT_EQ(old_.back_up(), "");
  old_revoked_.insert("abe");
  new_revoked_.insert("cy");
  old_.run_for(3s);
  old_.stop(kCoordinator);
  new_revoked_.clear();
  ASSERT_EQ(new_.restore(), "");
  EXPECT_THAT(new_revoked_, ElementsAre("abe", "ann", "cy"));
}

TEST_F(OldState, ATokenStaysRevokedThoughEtcdAndTheCoordinatorsForget) {
  give_tokens(old_, old_revoked_);
  old_.run_for(10s);
  const auto before = old_.farm.etcd.entries();
  old_revoked_.insert("bob");
  old_.run_for(2s);
  go_back_to(before);
  ASSERT_EQ(old_.status().workers_size(), 4);
  EXPECT_THAT(old_revoked_, ElementsAre("bob"));
}

TEST_F(OldState, OneDeadRackOfTwoDoesNotStopAFarmWhoseEtcdHasGoneBack) {
  old_.run_for(10s);
  const auto before = old_.farm.etcd.entries();
  ASSERT_TRUE(old_.renders(city_));
  for (Machine* worker : old_.farm.remaining(kWorker)) {
    if (worker->domain == "rack0") old_.farm.lose(*worker);
  }
  go_back_to(before);
  EXPECT_EQ(old_.status().scenes_size(), 1);
}

TEST_F(OldState, AStandbyWithAFormerStoreDoesNotMoveTheFarmBack) {
  old_.run_for(10s);
  ASSERT_EQ(lead_with(0, "elsewhere"), "elsewhere");
  EXPECT_EQ(lead_with(1, "bucket"), "elsewhere");
  EXPECT_THAT(old_.status().store().trouble(), HasSubstr("the --store of coord1"));
  EXPECT_TRUE(old_.renders(city_));
  EXPECT_EQ(lead_with(0, "bucket"), "bucket");
}

}  // namespace
}  // namespace ferry::simulator
