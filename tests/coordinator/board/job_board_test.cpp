#include "coordinator/board/job_board.h"

#include <gtest/gtest.h>

#include "coordinator/leader_parts.h"
#include "store/byte_stream.h"

namespace ferry::testing {
namespace {

pb::JobRecord record_of(const Shot& shot, LeaderParts& leader) {
  pb::SubmitRequest request;
  request.set_request_key("key");
  request.set_shot(shot_to_json(shot));
  return new_job_record(request, leader.scene().record());
}

TEST(JobBoard, AJobHoldsItsShotWhileItIsBeingRecorded) {
  LeaderParts leader;
  leader.context.farm.raise_next_job(1);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
  const pb::JobRecord record = record_of({.width = 8, .height = 8}, leader);
  board.add(record);
  ASSERT_TRUE(board.jobs().empty());
  EXPECT_TRUE(leader.context.holds.is_held(blob_id(record.shot())));
}

TEST(JobBoard, NoOtherArtistSupersedesAJobWhileItIsBeingRecorded) {
  LeaderParts leader;
  leader.context.farm.raise_next_job(1);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
  pb::JobRecord record = record_of({.width = 8, .height = 8}, leader);
  record.set_supersedes(board.add(record));
  record.set_request_key("another");
  record.set_artist("bob");
  EXPECT_THROW(board.add(record), BadInput);
}

TEST(JobBoard, ListsJobsOfTheLastVersionBeforeNewOnes) {
  LeaderParts leader;
  pb::JobRecord record = record_of({.width = 8, .height = 8}, leader);
  record.set_number(7);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library,
                 {{Job::record_key(7), record.SerializeAsString()}}, [] {});
  ASSERT_TRUE(board.load_some());
  record.set_request_key("another");
  record.set_supersedes(7);
  const uint32_t number = board.add(record);
  leader.workers.run_for(200ms);
  EXPECT_EQ(board.find(7).record().superseded_by(), number);
  EXPECT_EQ(board.find(7).place(), 7);
  EXPECT_EQ(board.find(number).place(), 8);
}

TEST(JobBoard, OneArtistsShotsTakeOnlyHalfOfTheRoomInEtcd) {
  LeaderParts leader;
  leader.context.farm.raise_next_job(1);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
  uint32_t shots = 0;
  const auto submit = [&](const std::string& artist, uint64_t bytes, uint32_t supersedes = 0) {
    pb::JobRecord record = record_of({.width = ++shots, .height = 8}, leader);
    record.set_request_key(std::to_string(shots));
    record.set_artist(artist);
    record.set_supersedes(supersedes);
    return board.add(record, nullptr, std::make_shared<Bytes>(bytes));
  };
  const uint32_t first = submit("ann", ShotStore::kRoomInEtcd / 4);
  submit("ann", ShotStore::kRoomInEtcd / 4);
  EXPECT_THROW(submit("ann", kMegabyte), NoRoom);
  EXPECT_NO_THROW(submit("ann", kKilobyte));
  EXPECT_NO_THROW(submit("bob", kMegabyte));
  EXPECT_NO_THROW(submit("ann", kMegabyte, first));
}

TEST(JobBoard, ADraftAndItsRefinementLeaveAQuarterOfTheRoomToOthers) {
  for (const auto& [tenths, fits] : {std::pair(3, true), std::pair(4, false)}) {
    LeaderParts leader;
    leader.workers.options().limits.image_bytes = 10 * kMegabyte;
    leader.context.farm.raise_next_job(1);
    JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
    pb::JobRecord record = record_of({.width = 8, .height = 8}, leader);
    record.set_film_bytes(tenths * kMegabyte);
    record.set_refines(board.add(record));
    leader.workers.run_for(200ms);
    if (fits) {
      EXPECT_NO_THROW(board.check_room(record));
    } else {
      EXPECT_THROW(board.check_room(record), NoRoom);
    }
  }
}

TEST(JobBoard, ARefinementsKeyHoldsForAnotherJobOfTheSameDraft) {
  LeaderParts leader;
  leader.context.farm.raise_next_job(1);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
  const auto add = [&](const std::string& key, const Shot& shot, uint32_t refines) {
    pb::JobRecord record = record_of(shot, leader);
    record.set_request_key(key);
    record.set_refines(refines);
    record.set_samples(64);
    const uint32_t number = board.add(record);
    leader.workers.run_for(200ms);
    return number;
  };
  const Shot shot{.width = 8, .height = 8};
  const uint32_t refinement = add("final", shot, add("draft", shot, 0));
  pb::JobRecord asked;
  asked.set_request_key("final");
  asked.set_samples(64);
  asked.set_refines(add("the draft again", shot, 0));
  EXPECT_EQ(board.twin_of(asked)->number(), refinement);
  asked.set_refines(add("another draft", {.width = 9, .height = 8}, 0));
  EXPECT_THROW(board.twin_of(asked), BadInput);
}

TEST(RestartedFrame, KeepsItsPlaceInItsSequenceAndItsRecipe) {
  LeaderParts leader;
  pb::JobRecord record = record_of({.width = 8, .height = 8}, leader);
  record.set_number(7);
  record.set_sequence(5);
  record.set_frame(3);
  record.set_recipe("a hash");
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library,
                 {{Job::record_key(7), record.SerializeAsString()}}, [] {});
  ASSERT_TRUE(board.load_some());
  const pb::JobRecord again = new_restart_record(board.find(7));
  EXPECT_EQ(std::tuple(again.sequence(), again.frame(), again.recipe()),
            std::tuple(5U, 3U, std::string("a hash")));
}

TEST(JobBoard, LargeFramesThatHaveEndedDoNotAllStayOpen) {
  LeaderParts leader;
  leader.context.farm.raise_next_job(1);
  JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
  pb::JobRecord record = record_of({.width = 8192, .height = 8192}, leader);
  record.set_film_bytes(1);
  for (int job = 0; job < 40; ++job) {
    record.set_request_key(std::to_string(job));
    const uint32_t number = board.add(record);
    leader.workers.run_for(200ms);
    board.find(number).end(pb::JobRecord::CANCELLED, "");
  }
  EXPECT_LE(board.open_jobs().size(), 128 * JobLimits::kTilesOfAFrame / record.tiles() + 1);
}

TEST(JobBoard, JobsAndScenesShareOneBudgetOfTheLeadersMemory) {
  const auto fill_the_queue = [](uint64_t scenes) {
    LeaderParts leader;
    for (const WorkerNumber worker : {0, 1, 2})
      leader.workers.heartbeat(worker).mutable_worker()->set_memory(64 * kGigabyte);
    for (const WorkerNumber worker : {0, 1, 2}) leader.workers.restart(worker);
    leader.context.farm.raise_next_job(1);
    leader.context.memory.scenes = scenes;
    JobBoard board(leader.context, leader.membership, leader.directory, leader.library, {}, [] {});
    pb::JobRecord record = record_of({.width = 4096, .height = 2160}, leader);
    record.set_film_bytes(1);
    for (int jobs = 0;; ++jobs) try {
        record.set_request_key(std::to_string(jobs));
        record.set_artist(record.request_key());
        board.add(record);
      } catch (const NoRoom&) {
        return std::pair(jobs, leader.context.memory.room_for_scenes(leader.context.options, 3));
      }
  };
  const auto [alone, left_for_scenes] = fill_the_queue(0);
  EXPECT_GT(alone, 150) << "only the three workers' memory should stop it";
  EXPECT_LT(left_for_scenes, 550 * kMegabyte);
  EXPECT_GT(LeaderMemory().room_for_jobs({}, 1000), JobLimits().unfinished_tiles() * 100);
  const int beside_a_full_library = fill_the_queue(CoordinatorOptions().library_memory).first;
  EXPECT_GT(beside_a_full_library, 50);
  EXPECT_LT(beside_a_full_library, 100);
  EXPECT_GE(LeaderMemory().room_for_scenes({}, 3), CoordinatorOptions().library_memory);
}

TEST(JobBoard, AJobIsGivenRoomForTheLargestMattesThatItCouldHave) {
  LeaderParts leader;
  for (const uint32_t samples : {1, 31, 32, 63, 100, 4096}) {
    Shot shot{.width = 1, .height = 1, .samples = samples};
    shot.aovs.cryptomatte = true;
    TileSums tile({0, 0, 1, 1}, FilmLayout(shot));
    for (uint32_t sample = 0; sample < samples;) {
      const uint32_t end = unit_end(sample, samples);
      for (; sample < end; ++sample) tile.parts().add_hit({0, 0}, {.object = sample});
      tile.parts().settle(end);
    }
    Bytes state;
    put_tile(state, tile);
    EXPECT_GE(record_of(shot, leader).film_bytes(), state.size()) << samples;
  }
}

}  // namespace
}  // namespace ferry::testing
