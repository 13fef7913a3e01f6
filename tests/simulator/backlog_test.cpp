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

// A large board admits most jobs by its sums alone.
TEST_F(Backlog, EachArtistGetsExactlyHalfOfWhatIsLeftOfADeepQueue) {
  ASSERT_TRUE(finishes(order(), 30s));
  for (size_t i = 0; i < 4; ++i) farm_.crash(worker(i), Farm::Crash::kKill);
  run_for(10s);
  const auto fill = [&](const std::string& artist) {
    for (uint32_t taken = 0;; ++taken) {
      pb::ApiRequest request;
      pb::SubmitRequest& submit = *request.mutable_submit();
      submit.set_request_key(artist + std::to_string(taken));
      submit.set_artist(artist);
      submit.set_scene(toy_scenes().front().name);
      submit.set_shot(shot_to_json({.width = 4, .height = 4, .samples = 1}));
      std::optional<bool> is_taken;
      operator_.ask(nullptr, request, [&](const Exchange& seen) { is_taken = seen.is_ok(); });
      while (!is_taken) timeline_.step();
      if (!*is_taken) return taken;
    }
  };
  EXPECT_EQ(fill("bob"), 1024);
  EXPECT_EQ(fill("eve"), 512);
}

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
