#include <gmock/gmock.h>

#include <regex>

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
  records[2].set_format(kRecordFormat + 1);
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

TEST_F(OldRecords, AJobThatIsSetAsideExpiresWithTheStrays) {
  leader_.workers.options().keep_unused = 5s;
  entries_[Job::record_key(2)] = "\xff";
  JobBoard& board = elect();
  board.review_storage();
  EXPECT_THAT([&] { board.find(2); }, ThrowsMessage<Failure>(HasSubstr("its record")));
  leader_.workers.run_for(5s);
  board.review_storage();
  EXPECT_THAT([&] { board.find(2); }, ThrowsMessage<NotFound>(HasSubstr("has expired")));
}

// Its leaders exit at any other key, so a farm could not go back to it.
TEST_F(OldRecords, ANewRecordsShotHasOnlyKeysThatTheFirstVersionKnows) {
  Shot shot;
  shot.camera.near_clip = 1;
  shot.camera.far_clip = 2;
  pb::SubmitRequest request;
  request.set_shot(shot_to_json(shot));
  const std::string recorded = new_job_record(request, leader_.scene().record()).bare_shot();
  std::set<std::string> keys;
  const std::regex key("\"(\\w+)\":");
  for (std::sregex_iterator i(recorded.begin(), recorded.end(), key), end; i != end; ++i)
    keys.insert(i->str(1));
  std::istringstream known(
      "resolution spp bounces seed clamp regularize crop overscan aovs transparent_sky half_floats "
      "color_space convert_colors filter shape radius camera position look_at up mirrored fov "
      "fov_axis lens_radius focus_distance orthographic_height exposure lights groups objects "
      "materials");
  for (std::string one; known >> one;) keys.erase(one);
  EXPECT_THAT(keys, ::testing::IsEmpty());
}

TEST_F(OldRecords, AJobOfFormatZeroHasItsBlobsHeldUnderTheirAliases) {
  pb::SceneRecord scene = leader_.scene().record();
  scene.clear_format();
  entries_[HeldScene::kPrefix + scene.index().id()] = scene.SerializeAsString();
  pb::JobRecord record = finished_job(1);
  record.clear_format();
  store(record);
  elect();

  EXPECT_THAT(library_->find("yard").info().unreadable(), HasSubstr("push it again"));
  EXPECT_EQ(blob_id(info(1).index()), blob_id(scene.index()).alias());
  EXPECT_EQ(blob_id(info(1).shot()), blob_id(record.shot()).alias());
  for (const pb::BlobRef& blob : {info(1).index(), info(1).shot()})
    EXPECT_TRUE(leader_.context.holds.is_needed(blob_id(blob)));
}

TEST_F(OldRecords, AJobsIdDependsOnItsFarmAndItsSamplesUnlessItIsOfFormatZero) {
  pb::JobRecord record = finished_job(1);
  const JobId id = new_job_id(record, 1);
  EXPECT_NE(new_job_id(record, 2), id);
  replace(record, "\"spp\": 4", "\"spp\": 8");
  EXPECT_NE(new_job_id(record, 1), id);

  const uint64_t hash = hash_of(hash_text(record.scene()), hash_text(record.shot().id()), 0);
  EXPECT_EQ(job_id(record), uint64_t{1} << 32 | hash >> 32);
}

}  // namespace
}  // namespace ferry::testing
