// Sequences come back from the workers after etcd has gone back in time.

#include "coordinator/recall/renewal.h"
#include "simulator/calm_farm.h"
#include "simulator/lighter.h"

namespace ferry::simulator {
namespace {

class ForgottenSequence : public CalmFarm {
 protected:
  ForgottenSequence() : CalmFarm(writing_scenario()) {
    farm_.outputs->on_file = std::bind_front(&Lighter::check, &lighter_);
  }

  static Scenario writing_scenario() {
    Scenario shape = scenario();
    shape.has_sequences = true;
    return shape;
  }
  static Shot shot_of_frame(uint32_t /*frame*/, BlobShelf& /*images*/) {
    Shot shot{.width = kTileSide, .height = 2, .samples = 1, .bounces = 1};
    shot.camera.position = {0, 5, 11};
    shot.lights = {{"sky", EnvironmentLight{}}};
    return shot;
  }

  pb::JobInfo set_paused(bool is_paused) {
    pb::ApiRequest request;
    request.mutable_change()->set_job(lighter_.seen().job());
    request.mutable_change()->set_paused(is_paused);
    return ask(request).job();
  }
  // As nearly a whole period of other jobs would: their copies have pushed all others out.
  void pretend_that_many_jobs_have_passed() {
    for (Machine* one : farm_.remaining(Machine::Role::kWorker)) {
      farm_.crash(*one, Farm::Crash::kKill);
      SimulatedDisk::Files files = one->disk.files();
      std::erase_if(files, [](const auto& file) { return file.first.starts_with("records/"); });
      one->disk.replace_with(files);
      farm_.start(*one);
    }
    restart_coordinators([&] {
      std::map<std::string, std::string> entries = farm_.etcd.entries();
      std::string& text = entries.at("/ferry/data/farm");
      pb::FarmRecord farm;
      ASSERT_TRUE(farm.ParseFromString(text));
      farm.set_next_job(Renewal::kPeriodInJobs - 1);
      text = farm.SerializeAsString();
      farm_.etcd.go_back_to(entries);
    });
  }

  Lighter lighter_{timeline_, farm_, {.key = "ann/walk", .frames = 12, .shot = shot_of_frame}};
};

TEST_F(ForgottenSequence, OneThatWasPausedLongAgoComesBackWhole) {
  const std::map<std::string, std::string> backup = farm_.etcd.entries();
  farm_.outputs->write_time = 10s;
  lighter_.begin();
  ASSERT_TRUE(run_until([&] { return lighter_.is_acknowledged(); }, 60s)) << lighter_.describe();
  ASSERT_EQ(set_paused(true).state(), pb::JobInfo::PAUSED);
  run_for(60s);
  ASSERT_LT(lighter_.seen().sequence().written(), 12);
  pretend_that_many_jobs_have_passed();
  ASSERT_TRUE(finishes(order(), 60s));
  run_for(10s);

  restart_coordinators([&] { farm_.etcd.go_back_to(backup); });
  run_for(10s);
  ASSERT_EQ(lighter_.seen().state(), pb::JobInfo::PAUSED);
  set_paused(false);
  EXPECT_TRUE(run_until([&] { return lighter_.is_satisfied(); }, 5min)) << lighter_.describe();
}

}  // namespace
}  // namespace ferry::simulator
