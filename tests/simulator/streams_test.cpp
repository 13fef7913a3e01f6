#include "simulator/calm_farm.h"
#include "simulator/nemesis.h"

namespace ferry::simulator {
namespace {

TEST(Streams, DependOnTheSeedTheNameAndTheNumberOfEarlierOnesOfThatName) {
  Timeline quiet(1, false);
  Timeline busy(1, false);
  busy.timing_stream("another").bits();
  RandomStream first_life = busy.timing_stream("worker");
  EXPECT_EQ(first_life.bits(), quiet.timing_stream("worker").bits());
  first_life.bits();
  const uint64_t second_life = busy.timing_stream("worker").bits();
  EXPECT_EQ(second_life, quiet.timing_stream("worker").bits());
  EXPECT_NE(second_life, Timeline(1, false).timing_stream("worker").bits());
  EXPECT_NE(quiet.story_stream("ann").bits(), Timeline(2, false).story_stream("ann").bits());
}

// A farm that renders a frame while machines are killed.
class KillingSpree : CalmWorld {
 public:
  explicit KillingSpree(uint64_t timing) : CalmWorld(with_kills(), timing) {}

  // Returns which workers run, at each of many moments.
  std::string play(bool has_more_messages) {
    order();
    nemesis_.begin();
    pb::ApiRequest request;
    request.mutable_farm();
    std::string story;
    for (int moment = 0; moment < 300; ++moment, run_for(100ms)) {
      if (has_more_messages) operator_.ask(nullptr, request, [](const Exchange&) {});
      for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) {
        story += machine->running ? '+' : '-';
        if (has_more_messages && machine->running) machine->running->process.random();
      }
    }
    return story;
  }
  uint64_t trace() const { return timeline_.trace(); }

 private:
  static Scenario with_kills() {
    Scenario chosen = scenario();
    chosen.set_faults("kill-worker");
    chosen.fault_gap = 1s;
    chosen.strikes_once = false;
    return chosen;
  }

  Nemesis nemesis_{timeline_, scenario_, farm_, sightings_};
};

TEST(Streams, KeepTheFaultsWhateverTheRolesSendOrDraw) {
  KillingSpree plain(0);
  const std::string story = plain.play(false);
  EXPECT_NE(story.find('-'), std::string::npos);
  EXPECT_EQ(KillingSpree(0).play(true), story);
  KillingSpree retimed(1);
  EXPECT_EQ(retimed.play(false), story);
  EXPECT_NE(retimed.trace(), plain.trace());
}

}  // namespace
}  // namespace ferry::simulator
