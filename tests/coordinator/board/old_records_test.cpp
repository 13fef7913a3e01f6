#include <gmock/gmock.h>

#include "coordinator/board/job_board.h"
#include "coordinator/leader_parts.h"
#include "render/film/film_layout.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// A new leader finds what another version of Ferry, or a fault, has left in etcd.
class OldRecords : public ::testing::Test {
 protected:
  pb::JobRecord finished_job(uint32_t number) {
    pb::SubmitRequest request;
    request.set_request_key(std::to_string(number));
    request.set_shot(shot_to_json({.width = 3 * kTileSide, .height = 2 * kTileSide, .samples = 4}));
    pb::JobRecord record = new_job_record(request, leader_.scene().record());
    record.set_number(number);
    record.set_id(new_job_id(record, 1));
    record.set_samples(4);
    record.set_least_samples(4);
    record.set_ending(pb::JobRecord::DONE);
    return record;
  }

  static void replace(pb::JobRecord& record, const std::string& old, const std::string& now) {
    record.mutable_bare_shot()->replace(record.bare_shot().find(old), old.size(), now);
  }

  void store(const pb::JobRecord& record) {
    entries_[Job::record_key(record.number())] = record.SerializeAsString();
  }

  JobBoard& elect() {
    library_.emplace(leader_.context, leader_.membership, leader_.directory, entries_);
    board_.emplace(leader_.context, leader_.membership, leader_.directory, *library_, entries_,
                   [] {});
    while (!board_->load_some()) {
    }
    return *board_;
  }

  pb::JobInfo info(uint32_t number) {
    Job& job = board_->jobs().at(number);
    job.open();
    return job.info(true);
  }

  LeaderParts leader_;
  Election::Entries entries_ = LeaderParts::entries();
  std::optional<SceneLibrary> library_;
  std::optional<JobBoard> board_;
};

TEST_F(OldRecords, AShotWithUnknownKeysOrValuesThatAreNowRefusedCanStillBeDeveloped) {
  pb::JobRecord record = finished_job(1);
  replace(record, "\"regularize\"", "\"regularise\"");
  replace(record, "\"mirrored\"", "\"tilt\": 1, \"mirrored\"");
  replace(record, "\"bounces\": ", "\"bounces\": 9999");
  store(record);
  elect();
  EXPECT_EQ(info(1).unfetchable(), "");
  EXPECT_EQ(board_->jobs().at(1).shot().width, 3 * kTileSide);
}

TEST_F(OldRecords, AJobThatCannotBeDevelopedSaysWhyAndKeepsItsTiles) {
  std::array records = {finished_job(1), finished_job(2), finished_job(3), finished_job(4)};
  replace(records[0], "\"rec709\"", "\"rec2020\"");
  records[1].set_film_format(FilmLayout::kFormat + 1);
  records[2].set_format(kLatestJobFormat + 1);
  records[3].set_bare_shot("{");
  records[3].set_ending(pb::JobRecord::NONE);
  for (const pb::JobRecord& record : records) store(record);
  elect();
  for (const pb::JobRecord& record : records) {
    EXPECT_THAT(info(record.number()).reason(), HasSubstr("this version of Ferry cannot read it"));
    EXPECT_NE(info(record.number()).unfetchable(), "");
    EXPECT_EQ(info(record.number()).counts_size(), 6);
  }
  EXPECT_EQ(info(4).state(), pb::JobInfo::PAUSED);
}

// It would start the job again, and its workers would then fail it.
TEST_F(OldRecords, AMalformedRecordCostsOnlyItsOwnJobOrScene) {
  const std::string other_scene = BlobId{1, 2}.hex();
  entries_[HeldScene::kPrefix + other_scene] = "\xff";
  pb::JobRecord orphan = finished_job(1);
  orphan.set_scene(other_scene);
  store(orphan);
  entries_[Job::record_key(2)] = "\xff";
  store(finished_job(3));
  pb::CountsRecord counts;
  for (const uint32_t value : {1, 2, 3}) counts.add_values(value);
  counts.set_indices("\xff\xff");
  entries_[Job::counts_key(3)] = counts.SerializeAsString();
  store(finished_job(4));

  JobBoard& board = elect();
  EXPECT_EQ(library_->scenes().size(), 1);
  EXPECT_THAT([&] { board.find(1); }, ThrowsMessage<Failure>(HasSubstr("its scene")));
  EXPECT_THAT([&] { board.find(2); }, ThrowsMessage<Failure>(HasSubstr("its record")));
  EXPECT_THAT([&] { board.find(3); }, ThrowsMessage<Failure>(HasSubstr("its counts")));
  EXPECT_EQ(info(4).state(), pb::JobInfo::DONE);
}

TEST_F(OldRecords, CountsThatAreTooFewForTheShotCostOnlyTheirJob) {
  pb::CountsRecord counts;
  for (const uint32_t value : {1, 2, 3}) counts.add_values(value);
  counts.set_indices("\x55");
  pb::JobRecord record = finished_job(1);
  record.set_tiles(0);
  record.set_ending(pb::JobRecord::NONE);
  store(record);
  entries_[Job::counts_key(1)] = counts.SerializeAsString();
  elect();
  EXPECT_THAT(info(1).reason(), HasSubstr("its counts"));
}

TEST_F(OldRecords, CountsThatPassTheOrderAreMalformed) {
  const pb::JobRecord record = finished_job(1);
  pb::CountsRecord counts;
  for (const uint32_t value : {1U, record.samples() + 1}) counts.add_values(value);
  counts.set_indices("\x55");
  store(record);
  entries_[Job::counts_key(1)] = counts.SerializeAsString();
  JobBoard& board = elect();
  EXPECT_THAT([&] { board.find(1); }, ThrowsMessage<Failure>(HasSubstr("its counts")));
}

TEST_F(OldRecords, AJobThatIsSetAsideExpiresWithTheStrays) {
  leader_.workers.options().keep_unused = 5s;
  entries_[Job::record_key(2)] = "\xff";
  JobBoard& board = elect();
  BlobCopier copier(leader_.context, leader_.membership, leader_.directory);
  board.review_storage(copier);
  EXPECT_THAT([&] { board.find(2); }, ThrowsMessage<Failure>(HasSubstr("its record")));
  leader_.workers.run_for(5s);
  board.review_storage(copier);
  EXPECT_THAT([&] { board.find(2); }, ThrowsMessage<NotFound>(HasSubstr("has expired")));
}

TEST_F(OldRecords, AJobsIdDependsOnItsFarmAndItsSamples) {
  pb::JobRecord record = finished_job(1);
  const JobId id = new_job_id(record, 1);
  EXPECT_NE(new_job_id(record, 2), id);
  replace(record, "\"spp\": 4", "\"spp\": 8");
  EXPECT_NE(new_job_id(record, 1), id);
}

}  // namespace
}  // namespace ferry::testing
