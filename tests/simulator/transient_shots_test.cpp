#include "shading/shot/shot_json.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

class TransientShots : public CalmFarm {
 protected:
  TransientShots() : CalmFarm(stored(scenario())) {}

  static Scenario stored(Scenario chosen) {
    chosen.has_store = true;
    return chosen;
  }
};

TEST_F(TransientShots, ALargeOneOutlivesAllTheWorkersOfAFarmWithAStore) {
  ASSERT_TRUE(finishes(order(), 25s));
  pb::ApiRequest request;
  pb::SubmitRequest& submit = *request.mutable_submit();
  submit.set_request_key("live");
  submit.set_artist("ann");
  submit.set_scene(orders_[0].scene.index->id().hex());
  submit.set_shot(shot_to_json({.width = 8, .height = 8}) + std::string(100 * kKilobyte, ' '));
  submit.set_transient(true);
  const uint32_t job = ask(request).job().job();
  ASSERT_NE(job, 0);
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.lose(*machine);
  farm_.start(farm_.add(Machine::Role::kWorker));
  request.mutable_job()->set_job(job);
  EXPECT_TRUE(run_until([&] { return ask(request).job().state() == pb::JobInfo::DONE; }, 60s));
}

}  // namespace
}  // namespace ferry::simulator
