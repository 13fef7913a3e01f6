// A queue that was filled while no worker was up, so that only etcd has its shots.

#include "shading/shot/shot_json.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

class Backlog : public CalmFarm {
 protected:
  Backlog() : CalmFarm(with_a_deep_queue()) {}

  static Scenario with_a_deep_queue() {
    Scenario shape = scenario();
    shape.has_store = true;
    shape.max_waiting_jobs = 2048;
    shape.compute_time = 2ms;
    return shape;
  }
};

TEST_F(Backlog, ItsFirstJobsDoNotWaitForTheShotsOfTheRest) {
  ASSERT_TRUE(finishes(order(), 30s));
  for (size_t i = 0; i < 4; ++i) farm_.crash(worker(i), Farm::Crash::kKill);
  run_for(10s);
  for (uint64_t seed = 0; seed < 600; ++seed) {
    pb::ApiRequest request;
    pb::SubmitRequest& submit = *request.mutable_submit();
    submit.set_request_key(std::to_string(seed));
    submit.set_scene(toy_scenes().front().name);
    Shot shot{.width = 4, .height = 4, .samples = 1};
    shot.seed = seed;
    submit.set_shot(shot_to_json(shot));
    ASSERT_TRUE(ask(request).has_job());
  }
  for (size_t i = 0; i < 4; ++i) farm_.start(worker(i));
  const auto count_done = [&] {
    const pb::FarmInfo farm = ask_about_the_farm();
    return std::ranges::count(farm.jobs(), pb::JobInfo::DONE, &pb::JobInfo::state) - 1;
  };
  // One shot in each of the leader's ticks would take 12 s.
  run_for(6s);
  EXPECT_GE(count_done(), 8);
}

}  // namespace
}  // namespace ferry::simulator
