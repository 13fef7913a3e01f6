#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

class WorkUnderWay : public CalmFarm {
 protected:
  WorkUnderWay() : CalmFarm(with_slow_turns()) {}

  static Scenario with_slow_turns() {
    Scenario slow = scenario();
    slow.compute_time = 300ms;
    return slow;
  }

  Artist& begin_a_frame() {
    Artist& artist = order();
    EXPECT_TRUE(run_until([&] { return job_.counters().rays() > 0; }, 60s));
    return artist;
  }
  pb::Explanation::Retries retries() {
    run_for(3s);
    pb::ApiRequest request;
    request.mutable_explain()->set_job(job_.job());
    return ask(request).explanation().retries();
  }
};

TEST_F(WorkUnderWay, OutlastsTheDealingOfTilesToNewcomers) {
  const Artist& artist = begin_a_frame();
  for (int added = 0; added < 4; ++added) farm_.start(farm_.add(Machine::Role::kWorker));
  ASSERT_TRUE(finishes(artist, 10min));
  EXPECT_EQ(retries().discarded(), 0);
}

}  // namespace
}  // namespace ferry::simulator
