#include <gmock/gmock.h>

#include "coordinator/common/record_kinds.h"
#include "simulator/two_farms.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

class Restore : public TwoFarms {
 protected:
  void SetUp() override {
    ASSERT_TRUE(old_.renders(city_));
    ASSERT_EQ(old_.back_up(), "");
  }

  void cut_off_the_old_coordinators() {
    old_.gate = [](const Machine& machine, auto, auto&) {
      return machine.role == kCoordinator ? Fate::kFails : Fate::kPasses;
    };
  }
  void restore_until(const std::function<bool()>& condition) {
    new_.ask(Site::backup_change(pb::BackupChange::RESTORE), condition);
    ASSERT_TRUE(condition());
  }
  bool new_etcd_has(const std::string& key) const {
    return new_.farm.etcd.entries().contains("/ferry/data/" + key);
  }
  void expect_that_only_the_old_farm_has_the_scene() {
    old_.run_for(2min);
    EXPECT_EQ(new_.status().scenes_size(), 0);
    EXPECT_EQ(old_.status().store().trouble(), "");
    EXPECT_TRUE(old_.renders(city_));
  }
};

TEST_F(Restore, TheOldFarmsWorkersBringBackNoneOfItsLaterChanges) {
  ASSERT_EQ(old_.remove(city_), "");
  old_.run_for(5s);
  old_.stop(kWorker);
  old_.stop(kCoordinator);
  old_.run_for(1s);
  old_.farm.etcd.go_back_to({});
  old_.start(kCoordinator);
  ASSERT_EQ(old_.restore(), "");
  old_.start(kWorker);
  old_.run_for(1min);
  EXPECT_EQ(old_.status().scenes_size(), 1);
  EXPECT_EQ(old_.status().jobs_size(), 1);
  EXPECT_TRUE(old_.renders(city_));
}

TEST_F(Restore, AReplacedFarmThatStartsAgainTakesNoOrder) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  bucket_.delay = 3s;
  old_.start(kCoordinator);
  EXPECT_THAT(old_.tidy(), HasSubstr("has been restored"));
  EXPECT_THAT(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(),
              HasSubstr("has been restored"));
  EXPECT_FALSE(old_.renders(docks_));
  EXPECT_EQ(objects_with("backups/"), 1);
}

TEST_F(Restore, AReplacedFarmTakesNoOrderOnceItsLinkIsBack) {
  cut_off_the_old_coordinators();
  ASSERT_EQ(new_.restore(), "");
  old_.gate = nullptr;
  EXPECT_THAT(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(),
              HasSubstr("has been restored"));
  old_.run_for(1min);
  EXPECT_EQ(objects_with("backups/"), 1);
  EXPECT_EQ(objects_with("/pins/"), 1);
}

TEST_F(Restore, AFarmThatKnowsItIsReplacedStillDoesAfterAnElectionWithoutItsStore) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  old_.start(kCoordinator);
  ASSERT_THAT(old_.tidy(), HasSubstr("has been restored"));
  old_.run_for(1s);
  old_.stop(kCoordinator);
  cut_off_the_old_coordinators();
  old_.start(kCoordinator);
  EXPECT_THAT(old_.tidy(), HasSubstr("has been restored"));
}

TEST_F(Restore, AReplacedFarmWhoseWorkersAloneReachTheStoreCallsNothingStored) {
  cut_off_the_old_coordinators();
  ASSERT_EQ(new_.restore(), "");
  EXPECT_FALSE(old_.renders(city_));
  EXPECT_FALSE(old_.renders(docks_));
  for (const pb::FarmInfo farm = old_.status(); const pb::JobInfo& job : farm.jobs())
    EXPECT_NE(job.scene(), docks_.index->id().hex());
}

TEST_F(Restore, AReplacedFarmSendsNoDeletion) {
  ASSERT_TRUE(old_.renders(docks_));
  cut_off_the_old_coordinators();
  ASSERT_EQ(old_.remove(docks_), "");
  ASSERT_EQ(new_.restore(), "");
  old_.gate = [](auto&, std::string_view verb, const std::string& key) {
    if (has(key, "/claims/")) return Fate::kFails;
    return verb == "remove" ? Fate::kIsDelayed : Fate::kPasses;
  };
  old_.run_for(2min);
  EXPECT_EQ(old_.delayed.size(), 0);
}

TEST_F(Restore, DeletionsThatWereSentBeforeItTakeNothingThatIsPushedAfterIt) {
  ASSERT_TRUE(old_.renders(docks_));
  old_.gate = [](auto&, std::string_view verb, auto&) {
    return verb == "remove" ? Fate::kIsDelayed : Fate::kPasses;
  };
  ASSERT_EQ(old_.remove(docks_), "");
  old_.run_for(1min);
  ASSERT_GT(old_.delayed.size(), 0);
  old_.stop(kCoordinator);

  ASSERT_EQ(new_.restore(), "");
  new_.stop(kCoordinator);
  new_.start(kCoordinator);
  ASSERT_TRUE(new_.renders(docks_));
  old_.land_delayed_calls();
  for (const auto& region : docks_.index->regions())
    EXPECT_TRUE(bucket_.has(Ledger::blob(region.blob)));

  ASSERT_TRUE(new_.renders(city_));
  for (const auto& region : city_.index->regions()) {
    const auto is_of_it = [&](const auto& put) { return has(put.first, region.blob.hex()); };
    EXPECT_EQ(std::ranges::count_if(bucket_.bytes_put, is_of_it), 1);
  }
  new_.stop(kCoordinator);
  new_.start(kCoordinator);
  new_.run_for(30s);
  EXPECT_FALSE(new_etcd_has("disowned/0"));
}

// Each blob of the docks has a copy that is condemned, and one that the later backup needs.
TEST_F(Restore, OneOfAnEarlierBackupLeavesALaterOneWhole) {
  old_.gate = [](auto&, std::string_view verb, auto&) {
    return verb == "remove" ? Fate::kIsDelayed : Fate::kPasses;
  };
  ASSERT_TRUE(old_.renders(docks_));
  ASSERT_EQ(old_.remove(docks_), "");
  ASSERT_TRUE(old_.run_until([&] { return !old_.delayed.empty(); }, 1min));
  ASSERT_TRUE(old_.renders(docks_));
  ASSERT_EQ(old_.ask(Site::backup_change(pb::BackupChange::MAKE, "later")).message(), "");
  old_.stop(kCoordinator);

  new_.gate = [](auto&, std::string_view verb, const std::string& key) {
    return verb == "get" && has(key, "/blobs/") ? Fate::kFails : Fate::kPasses;
  };
  restore_until([&] { return new_etcd_has("restored"); });
  new_.run_for(1min);
  old_.land_delayed_calls();
  for (const auto& blob : docks_.blobs.all()) ASSERT_TRUE(bucket_.has(Ledger::blob(blob.first)));
}

TEST_F(Restore, ARemovedBackupThatLandsAgainCountsForNoFarm) {
  const auto [key, records] = *bucket_.objects().lower_bound("backups/");
  ASSERT_EQ(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(), "");
  old_.stop(kCoordinator);
  bucket_.put(key, records);
  EXPECT_EQ(new_.list_backups().backups_size(), 0);
  EXPECT_THAT(new_.restore(), HasSubstr("has no backup"));
}

TEST_F(Restore, ABackupCanBeRemovedFromAFullStore) {
  bucket_.is_full = true;
  ASSERT_EQ(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(), "");
  EXPECT_EQ(objects_with("nightly"), 0);
  bucket_.is_full = false;
  old_.run_for(30s);
  EXPECT_EQ(objects_with("discarded/"), 1);
}

TEST_F(Restore, APinLeavesAFullStoreThatGivesNoReason) {
  old_.gate = [](auto&, std::string_view verb, auto&) {
    return verb == "put" ? Fate::kFails : Fate::kPasses;
  };
  EXPECT_THAT(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(),
              HasSubstr("in trouble"));
  old_.run_for(3min);
  EXPECT_EQ(objects_with("nightly"), 0);
}

TEST_F(Restore, IsRefusedForGoodWhileTheStoreIsFull) {
  bucket_.is_full = true;
  EXPECT_THAT(new_.restore(), HasSubstr("it is full"));
  bucket_.is_full = false;
  expect_that_only_the_old_farm_has_the_scene();
}

TEST_F(Restore, TheClaimOfOneThatWasRefusedIsVoidThoughItLandsLater) {
  old_.stop(kCoordinator);
  new_.gate = [](auto&, std::string_view verb, const std::string& key) {
    return verb == "put" && has(key, "/claims/ffffffff") ? Fate::kIsDelayed : Fate::kPasses;
  };
  EXPECT_THAT(new_.restore(), HasSubstr("in trouble"));
  new_.run_for(10s);
  new_.gate = nullptr;
  new_.land_delayed_calls();
  old_.start(kCoordinator);
  expect_that_only_the_old_farm_has_the_scene();
}

TEST_F(Restore, OneWhoseClientLeavesGivesTheStoreBack) {
  old_.stop(kCoordinator);
  restore_until([&] { return objects_with("/claims/") > 0; });
  old_.start(kCoordinator);
  expect_that_only_the_old_farm_has_the_scene();
}

TEST_F(Restore, ACommandThatGivesUpIsNotAnsweredUntilItsClaimIsWithdrawn) {
  old_.stop(kCoordinator);
  pb::ApiRequest request = Site::backup_change(pb::BackupChange::RESTORE);
  request.mutable_change_backup()->set_without_pause(true);
  new_.ask(request, [&] { return objects_with("/claims/") > 0; });
  const Time left = timeline_.now();
  ASSERT_FALSE(new_.list_backups().backups().at(0).is_own());
  EXPECT_LT(timeline_.now() - left, 10s);
  new_.stop(kCoordinator);
  old_.start(kCoordinator);
  EXPECT_EQ(old_.tidy(), "");
}

TEST_F(Restore, AFarmThatTheLastReleaseRestoredTakesOrdersWhileItsStoreIsDown) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  new_.stop(kCoordinator);
  std::map<std::string, std::string> records = new_.farm.etcd.entries();
  std::erase_if(records, [](const auto& record) { return has(record.first, "/inherit"); });
  new_.farm.etcd.go_back_to(records);
  new_.gate = [](const auto&...) { return Fate::kFails; };
  new_.start(kCoordinator);
  EXPECT_EQ(new_.tidy(), "");
}

TEST_F(Restore, MachinesThatDiedBeforeTheirClaimDoNotGoOn) {
  old_.stop(kCoordinator);
  restore_until([&] { return new_etcd_has("claiming") || new_etcd_has("restoring"); });
  new_.stop(kCoordinator);
  old_.start(kCoordinator);
  old_.run_for(1min);
  new_.start(kCoordinator);
  expect_that_only_the_old_farm_has_the_scene();
}

TEST_F(Restore, MachinesThatDiedAfterTheirClaimGiveWayToALaterRestore) {
  Site third(timeline_, bucket_);
  old_.stop(kCoordinator);
  restore_until([&] { return new_etcd_has("restoring"); });
  new_.stop(kCoordinator);
  ASSERT_EQ(third.restore(), "");
  new_.start(kCoordinator);
  new_.run_for(1min);
  EXPECT_EQ(new_.status().scenes_size(), 0);
  EXPECT_TRUE(third.renders(city_));
}

TEST_F(Restore, EndsThoughTheCoordinatorsDieAtEachStep) {
  old_.stop(kCoordinator);
  for (const char* key : {"claiming", "restoring", "scene-changes", "restored", ""}) {
    restore_until([&] { return *key != 0 ? new_etcd_has(key) : !new_etcd_has("inheriting"); });
    new_.stop(kCoordinator);
    new_.start(kCoordinator);
  }
  ASSERT_EQ(new_.restore(), "");
  EXPECT_EQ(new_.status().jobs_size(), 1);
  EXPECT_TRUE(new_.renders(city_));
}

TEST_F(Restore, TheNewFarmForgetsAWorkerThatDies) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  new_.run_for(20s);
  ASSERT_EQ(new_.status().workers_size(), 4);
  new_.farm.lose(*new_.farm.remaining(kWorker).back());
  new_.run_for(11min);
  EXPECT_EQ(new_.status().workers_size(), 3);
}

// The one bucket stands for a mirror, of which the old farm learns only as it moves there.
TEST_F(Restore, ARehearsalOnAMirrorCountsOnlyUntilThatIsRefreshed) {
  old_.stop(kCoordinator);
  const auto original = bucket_.objects();
  ASSERT_EQ(new_.restore(), "");
  new_.run_for(1s);
  new_.stop(kCoordinator);
  old_.farm.store_location = "mirror";
  old_.start(kCoordinator);
  old_.run_for(1min);
  EXPECT_THAT(old_.tidy(), HasSubstr("has been restored"));

  for (const auto& [key, bytes] : original) bucket_.put(key, bytes);
  old_.run_for(30s);
  EXPECT_EQ(old_.tidy(), "");
  new_.start(kCoordinator);
  EXPECT_THAT(new_.tidy(), HasSubstr("withdrawn"));
}

TEST_F(Restore, TheClaimFollowsTheFarmToALocationThatLacksIt) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  new_.stop(kCoordinator);
  for (const auto objects = bucket_.objects(); const auto& object : objects) {
    if (has(object.first, "/claims/")) bucket_.remove(object.first);
  }
  new_.farm.store_location = "share";
  new_.start(kCoordinator);
  new_.run_for(20s);
  old_.start(kCoordinator);
  EXPECT_THAT(old_.tidy(), HasSubstr("has been restored"));
}

TEST_F(Restore, OneOnACopyThatLacksAnImageSaysSoAndKeepsTheRest) {
  old_.stop(kCoordinator);
  for (const auto objects = bucket_.objects(); const auto& object : objects) {
    if (has(object.first, "/images/")) bucket_.remove(object.first);
  }
  new_.stop(kWorker);
  EXPECT_THAT(new_.restore(), HasSubstr("the image of job"));
  EXPECT_EQ(new_.status().scenes_size(), 1);
}

// The mirror has been given neither the deletions nor the tombstone.
TEST_F(Restore, OneOnAMirrorLeavesTheBackupsThatOnlyTheMirrorHas) {
  const auto mirrored = bucket_.objects();
  ASSERT_EQ(old_.ask(Site::backup_change(pb::BackupChange::REMOVE)).message(), "");
  ASSERT_EQ(old_.ask(Site::backup_change(pb::BackupChange::MAKE, "later")).message(), "");
  old_.stop(kCoordinator);
  bucket_.remove(std::string(bucket_.objects().lower_bound("discarded/")->first));
  ASSERT_EQ(objects_with("discarded/"), 0);
  for (const auto& [key, bytes] : mirrored) bucket_.put(key, bytes);

  ASSERT_EQ(new_.ask(Site::backup_change(pb::BackupChange::RESTORE, "later")).message(), "");
  new_.run_for(1min);
  EXPECT_EQ(new_.list_backups().backups_size(), 2);
  EXPECT_EQ(objects_with("/pins/"), 2);
}

TEST_F(Restore, AnIndexThatCannotBeReadStopsNoOtherScene) {
  old_.stop(kCoordinator);
  new_.gate = [&](auto&, std::string_view verb, const std::string& key) {
    return verb == "get" && has(key, city_.index->id().hex()) ? Fate::kFails : Fate::kPasses;
  };
  restore_until([&] { return new_etcd_has("restored"); });
  EXPECT_TRUE(new_.renders(docks_));
}

TEST_F(Restore, TheWorkersAreBackWhenItEnds) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  EXPECT_EQ(std::ranges::count_if(new_.status().workers(), &pb::WorkerInfo::up),
            std::ssize(new_.farm.remaining(kWorker)));
}

TEST_F(Restore, EveryKindOfRecordHasItsRule) {
  old_.stop(kCoordinator);
  ASSERT_EQ(new_.restore(), "");
  constexpr std::string_view kRecords = "/ferry/data/";
  for (const Site* site : {&old_, &new_}) {
    for (const auto& [key, value] : site->farm.etcd.entries())
      EXPECT_TRUE(!key.starts_with(kRecords) || kind_of_record(key.substr(kRecords.size()))) << key;
  }
}

}  // namespace
}  // namespace ferry::simulator
