#include "shading/shot/shot_json.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

using SlowHolder = CalmFarm;

// Each shot's hash chooses two of the four workers, so about half of these meet the frozen one.
TEST_F(SlowHolder, DoesNotHoldUpASubmitWhoseShotStillGetsTwoCopies) {
  ASSERT_TRUE(finishes(order(), 25s));
  pb::ApiRequest request;
  pb::SubmitRequest& submit = *request.mutable_submit();
  submit.set_scene(job_.scene());
  submit.set_artist("ann");
  for (uint32_t round = 0; round < 12; ++round) {
    submit.set_request_key(fmt::format("frozen/{}", round));
    submit.set_shot(shot_to_json({.width = 8 + round, .height = 8, .samples = 1}));
    Machine& frozen = worker(round % 4);
    frozen.running->process.pause();
    const Time asked = timeline_.now();
    ask(request);
    EXPECT_LT(seconds(timeline_.now() - asked), 1) << "round " << round;
    EXPECT_TRUE(farm_.is_safe(Ledger::blob(BlobId::of(bytes_of(submit.shot())))));
    frozen.running->process.resume();
    run_for(10s);
  }
}

}  // namespace
}  // namespace ferry::simulator
