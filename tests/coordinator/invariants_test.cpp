#include "coordinator/invariants.h"

#include <gmock/gmock.h>

#include "coordinator/board/job_board.h"
#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

using ::testing::HasSubstr;

class InvariantsTest : public ::testing::Test, public LeaderParts {
 protected:
  InvariantsTest() {
    context.farm.raise_next_job(1);
    pb::SubmitRequest request;
    request.set_request_key("key");
    request.set_shot(shot_to_json({.width = 8, .height = 8}));
    number_ = board_.add(new_job_record(request, scene().record()));
    workers.run_for(200ms);
    board_.review();
  }

  std::string broken() const {
    return std::string(broken_invariant(membership, context.disks, library, board_));
  }

  JobBoard board_{context, membership, directory, library, {}, [] {}};
  uint32_t number_ = 0;
};

TEST_F(InvariantsTest, HoldThroughAJobsLife) {
  EXPECT_EQ(broken(), "");
  board_.find(number_).end(pb::JobRecord::CANCELLED, "");
  workers.run_for(200ms);
  board_.review();
  EXPECT_EQ(broken(), "");
  board_.forget(number_);
  EXPECT_EQ(broken(), "");
}

TEST_F(InvariantsTest, FindAJobThatDoesNotPinItsScene) {
  scene().unpin(number_);
  EXPECT_THAT(broken(), HasSubstr("pinned"));
}

TEST_F(InvariantsTest, FindAShotThatIsNotKept) {
  board_.shots().remove(board_.find(number_).record());
  EXPECT_THAT(broken(), HasSubstr("shot is kept"));
}

TEST_F(InvariantsTest, FindRoomThatWasNeverPromised) {
  context.disks[0].promised += 1;
  EXPECT_THAT(broken(), HasSubstr("a volume is promised"));
}

}  // namespace
}  // namespace ferry::testing
