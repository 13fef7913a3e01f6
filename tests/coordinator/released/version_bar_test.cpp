#include "coordinator/released/version_bar.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

#include "coordinator/candidate.h"
#include "coordinator/common/farm_state.h"
#include "coordinator/film/counts_record.h"
#include "coordinator/jobs/job.h"
#include "coordinator/released/records.h"
#include "coordinator/stored/snapshot.h"

namespace ferry::testing {
namespace {

// 289be607 knows no field from 250 on.
std::string as_the_first_release_reads(const std::string& record) {
  google::protobuf::UnknownFieldSet fields;
  EXPECT_TRUE(fields.ParseFromString(record));
  for (int number = 250; number < 300; ++number) fields.DeleteByNumber(number);
  std::string known;
  fields.SerializeToString(&known);
  return known;
}

TEST(VersionBar, EveryFarmHasRecordsThatEarlierReleasesCannotLoad) {
  World world;
  Candidate leader(world, "leader");
  const auto lead_a_term = [&] {
    leader.election.write(released::extract_version_bar(leader.entries), [] {});
    EXPECT_EQ(leader.entries.size(), 0);
    world.run_for(1s);
    leader.election.start_over();
    world.run_for(1s);
  };
  world.run_for(1s);
  lead_a_term();
  lead_a_term();
  pb::JobRecord job;
  ASSERT_TRUE(job.ParseFromString(as_the_first_release_reads(leader.entries[Job::record_key(0)])));
  const std::string scene = HeldScene::kPrefix + job.scene();
  EXPECT_NO_THROW(
      HeldScene::parse_record(scene, as_the_first_release_reads(leader.entries[scene])));
  pb::CountsRecord counts;
  ASSERT_TRUE(counts.ParseFromString(leader.entries[Job::counts_key(0)]));
  EXPECT_THROW(decode_counts(counts, 1, 0), BadInput);
  // d44ac740 and 0.2.0 have this very check.
  EXPECT_THROW(released::refuse_unreleased_records(leader.entries), Failure);
  EXPECT_EQ(released::with_version_bar({}), leader.entries);
}

TEST(VersionBar, TheRecordsAndTheBackupsOfALaterFormatAreRefused) {
  pb::FarmRecord farm;
  farm.ParseFromString(FarmState(pb::FarmRecord()).serialized());
  Election::Entries entries = {{FarmState::kKey, farm.SerializeAsString()}};
  EXPECT_EQ(farm.format(), kFarmFormat);
  EXPECT_EQ(decode_snapshot(encode_snapshot(entries)), entries);

  farm.set_format(kFarmFormat + 1);
  entries[FarmState::kKey] = farm.SerializeAsString();
  EXPECT_THROW(refuse_a_later_farm(entries, "this farm"), Failure);
  EXPECT_THROW(decode_snapshot(encode_snapshot(entries)), Failure);
}

}  // namespace
}  // namespace ferry::testing
