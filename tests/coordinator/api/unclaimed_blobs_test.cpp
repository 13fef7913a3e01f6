#include "coordinator/api/unclaimed_blobs.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

TEST(UnclaimedBlobs, AnArtistMayAddToThemOnlyWhileLeavingRoomForOthers) {
  LeaderParts leader;
  UnclaimedBlobs unclaimed(leader.context, leader.membership, leader.directory);
  const auto blob = [](uint64_t number) { return blob_ref({number, number}, 400 * kMegabyte); };
  for (uint64_t number = 1; number <= 4; ++number)
    unclaimed.note_baked("ann", blob_id(blob(number)), 500 * kMegabyte);
  EXPECT_THROW(unclaimed.admit_bake("ann"), NoRoom);
  EXPECT_THROW(unclaimed.admit_upload("ann", blob(5), 1), NoRoom);
  EXPECT_NO_THROW(unclaimed.admit_upload("bob", blob(5), 1));
  EXPECT_NO_THROW(unclaimed.admit_upload("", blob(6), 9));

  const BlobHold claim = leader.context.holds.hold({blob_id(blob(1))});
  EXPECT_NO_THROW(unclaimed.admit_upload("ann", blob(1), 1));
  leader.workers.run_for(1s);
  EXPECT_NO_THROW(unclaimed.admit_bake("ann"));
}

}  // namespace
}  // namespace ferry::testing
