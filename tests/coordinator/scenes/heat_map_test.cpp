#include "coordinator/scenes/heat_map.h"

#include <gmock/gmock.h>

#include "protocol/replica_price.h"

namespace ferry {
namespace {

using ::testing::ElementsAre;

class HeatMapTest : public ::testing::Test {
 protected:
  void hear(uint32_t region, float visits, Duration work = {}) {
    pb::Traffic traffic;
    traffic.mutable_heat()->add_regions(region);
    traffic.mutable_heat()->add_visits(visits);
    traffic.set_work_microseconds(work.count());
    heat_.hear(traffic, now_);
  }
  bool publishes_after(Duration time, bool is_idle) {
    now_ += time;
    return heat_.review({.workers = 10, .is_idle = is_idle, .price = 100}, now_);
  }

  HeatMap heat_{8, {}};
  Instant now_;
};

TEST_F(HeatMapTest, TellsAQuietFarmOnceOfAnAverageWorkersVisits) {
  hear(2, 10);
  hear(5, 3000);
  hear(5, 1000);
  EXPECT_FALSE(publishes_after(10ms, true)) << "more may be reported, or another job come";
  EXPECT_FALSE(publishes_after(1min, false));
  EXPECT_TRUE(publishes_after({}, true));
  EXPECT_THAT(heat_.plan().regions(), ElementsAre(5, 2));
  EXPECT_THAT(heat_.plan().visits(), ElementsAre(400, 1));
  EXPECT_FALSE(publishes_after(1min, true));
}

TEST_F(HeatMapTest, FadesAsTheWorkersTraceAndAtANewView) {
  for (int worker = 0; worker < 10; ++worker) hear(5, 1000, kHalfLifeOfVisits);
  EXPECT_TRUE(publishes_after(1s, true));
  EXPECT_THAT(heat_.plan().visits(), ElementsAre(500));
  heat_.change_view();
  EXPECT_FALSE(publishes_after(1s, false));
  hear(2, 1000);
  EXPECT_TRUE(publishes_after(1s, true));
  EXPECT_THAT(heat_.plan().regions(), ElementsAre(2, 5));
}

TEST_F(HeatMapTest, IgnoresVisitsThatMakeNoSense) {
  hear(8, 1000);
  for (const float visits : {NAN, INFINITY, -1.0F}) hear(1, visits);
  hear(1, 1000);
  EXPECT_TRUE(publishes_after(1s, true));
  EXPECT_THAT(heat_.plan().visits(), ElementsAre(100));
}

}  // namespace
}  // namespace ferry
