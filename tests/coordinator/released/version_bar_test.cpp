#include "coordinator/released/store_bar.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

#include "coordinator/candidate.h"
#include "coordinator/film/counts_record.h"
#include "coordinator/jobs/job.h"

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

TEST(StoreBar, OnlyAFarmWithAStoreHasAJobThatTheFirstReleaseCannotLoad) {
  World world;
  Candidate leader(world, "leader");
  const auto lead_a_term = [&] {
    leader.election.write(released::extract_store_bar(leader.options, leader.entries), [] {});
    EXPECT_EQ(leader.entries.size(), 0);
    world.run_for(1s);
    leader.election.start_over();
    world.run_for(1s);
  };
  world.run_for(1s);
  lead_a_term();
  EXPECT_EQ(leader.entries.size(), 0);

  leader.options.store = "/share";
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
}

}  // namespace
}  // namespace ferry::testing
