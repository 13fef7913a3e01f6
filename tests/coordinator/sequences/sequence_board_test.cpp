#include "coordinator/sequences/sequence_board.h"

#include <gtest/gtest.h>

#include "coordinator/leader_parts.h"
#include "coordinator/sequences/frame_sizes.h"
#include "coordinator/sequences/reel_shares.h"

namespace ferry::testing {
namespace {

class SequenceBoardTest : public ::testing::Test, public LeaderParts {
 protected:
  SequenceBoardTest() { context.farm.raise_next_job(1); }

  // Sends a reel of one frame, which takes so many bytes of etcd for its shot and for its edits.
  Sequence& send(const std::string& artist, const std::string& key, uint32_t place,
                 size_t shot_bytes, size_t edit_bytes = 0, uint32_t frames = 9000) {
    pb::SubmitRequest request;
    request.set_request_key(key);
    request.set_artist(artist);
    request.set_scene(scene_id());
    request.mutable_sequence()->set_frames(fmt::format("1-{}", frames));
    request.mutable_sequence()->set_write(key + "/#.exr");
    request.mutable_sequence()->set_first(place);
    const Shot shot{.width = 256, .height = 256, .samples = 1, .seed = ++seeds_};
    request.set_shot(shot_to_json(shot));
    NewReel reel;
    pb::JobRecord& needs = *reel.record.mutable_needs() = new_job_record(request, scene().record());
    reel.sizes = sizes_of_frame(needs, shot, request.sequence());
    reel.first.packed = std::make_shared<Bytes>(shot_bytes);
    needs.set_place(place + 1);
    reel.record.set_count(1);
    reel.record.set_packed_edits(std::string(edit_bytes, 'x'));
    sequences_.add(request, reel, std::array{uint64_t{seeds_}});
    return *sequences_.twin_of(request);
  }
  void settle() {
    workers.run_for(400ms);
    for (const auto& entry : sequences_.all()) sequences_.find(entry.first)->keep_room();
    EXPECT_EQ(broken(), "");
  }
  std::string_view broken() const {
    Invariants invariants;
    invariants.check(sequences_, board_);
    return invariants.broken();
  }

  JobBoard board_{context, membership, directory, library, {}, [] {}};
  SequenceBoard sequences_{context, membership, directory, library, board_, {}, [] {}};
  uint32_t seeds_ = 0;
};

TEST_F(SequenceBoardTest, ASequenceKeepsRoomOnTheDisksFromItsSubmitToItsEnd) {
  Sequence& sequence = send("ann", "pan", 0, 100);
  EXPECT_GE(context.disks[0].queued, sequence.intended().sizes().largest().film_bytes());
  sequence.end(pb::JobRecord::CANCELLED);
  settle();
  board_.claim_room();
  EXPECT_EQ(context.disks[0].queued, 0U);
}

TEST_F(SequenceBoardTest, TheInvariantsFindASequenceThatHasLostItsRoom) {
  board_.rooms().erase(send("ann", "pan", 0, 100).number());
  EXPECT_NE(broken(), "");
}

TEST_F(SequenceBoardTest, TheShotsOfOneArtistsReelsTakeHalfOfTheRoomInEtcdAtMost) {
  constexpr size_t kShotBytes = 60 * kKilobyte;
  uint32_t sent = 0;
  const auto flood = [&] {
    for (; sent < 1000; ++sent) send("ann", "pan", sent, kShotBytes);
  };
  EXPECT_THROW(flood(), NoRoom);
  EXPECT_NEAR(sent * kShotBytes, ReelShares::kRoomInEtcd / 2, 2 * kMegabyte);
  send("bob", "walk", 0, kMegabyte);
}

TEST_F(SequenceBoardTest, ARefinementTakesTheRoomOfItsDraftAndNoMoreThanItsArtistsShare) {
  constexpr uint32_t kFrames = 80;
  Sequence* draft = nullptr;
  for (uint32_t place = 0; place < kFrames; ++place)
    draft = &send("ann", "pan", place, 100, 300 * kKilobyte, kFrames);
  const auto refine = [&](Sequence& finished, uint32_t samples) -> Sequence& {
    finished.end(pb::JobRecord::DONE);
    while (!finished.has_ended()) settle();
    pb::SubmitRequest request;
    request.set_request_key(std::to_string(samples));
    request.set_artist("ann");
    request.set_refines(finished.number());
    request.set_samples(samples);
    return *sequences_.find(sequences_.refine(request));
  };
  Sequence& better = refine(*draft, 2);
  EXPECT_TRUE(draft->intended().is_spent());
  refine(better, 4);
  send("bob", "walk", 0, 100);
  EXPECT_THROW(send("ann", "more", 0, 10 * kMegabyte), NoRoom);
}

TEST(FramesShot, IsForEtcdHoweverLargeSinceNoClientHasIt) {
  pb::JobRecord job;
  job.set_transient(true);
  job.mutable_shot()->set_bytes(kMegabyte);
  EXPECT_FALSE(ShotStore::is_for_etcd(job));
  job.set_sequence(7);
  EXPECT_TRUE(ShotStore::is_for_etcd(job));
}

}  // namespace
}  // namespace ferry::testing
