// What a pilot needs of the workers' disks, and what it leaves on them.

#include "protocol/stages.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

class PilotedFarm : public CalmFarm {
 protected:
  PilotedFarm() : CalmFarm(with_pilots()) {}

  static Scenario with_pilots() {
    Scenario piloted = scenario();
    piloted.has_pilots = true;
    return piloted;
  }
  size_t copies_of_the_pilots_first_tile() {
    const Ledger::Item state = Ledger::tile_state(pilot_number(job_.job()), 0, 1);
    size_t copies = 0;
    for (uint32_t disk = 0; disk < farm_.machines().size(); ++disk)
      copies += farm_.has(disk, state);
    return copies;
  }
};

TEST_F(PilotedFarm, KeepsOneCopyOfAPilotUntilItsJobIsClosed) {
  EXPECT_TRUE(finishes(order(), 60s));
  EXPECT_GT(job_.piloted_at(), 0);
  EXPECT_LT(job_.piloted_at(), job_.previewed_at());
  EXPECT_EQ(copies_of_the_pilots_first_tile(), 1);
  run_for(20s);
  EXPECT_EQ(copies_of_the_pilots_first_tile(), 0);
}

}  // namespace
}  // namespace ferry::simulator
