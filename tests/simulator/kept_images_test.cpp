// Handovers and repairs on a farm that keeps many more images than the leader opens at once.

#include <gtest/gtest.h>

#include "simulator/scripted/scripted_farm.h"

namespace ferry::simulator {
namespace {

constexpr ScriptedFarm::Frame kKeptFrame{192, 128, 16};

class KeptImages : public ::testing::Test {
 protected:
  KeptImages() { farm.generate_harbor("harbor", 100 * kMegabyte, 0, 1); }

  ScriptedFarm farm{6};
};

TEST_F(KeptImages, WorkersWithNoticeHandOverAllThatAFarmMayKeep) {
  constexpr uint32_t kImages = 4096;
  farm.add_finished_jobs(kImages, kKeptFrame);
  farm.run_for(10s);
  const auto released = std::make_shared<int>();
  for (const auto& worker : std::span(farm.workers()).first(4))
    worker->process().run([&] { worker->link().give_notice([released] { ++*released; }); });
  ASSERT_TRUE(farm.run_until([&] { return *released == 4; }, 10s));
  for (size_t index = 0; index < 4; ++index) farm.power_off_worker(index);
  farm.run_for(2s);
  for (uint32_t job = 1; job <= kImages; job += 63) EXPECT_EQ(farm.job(job).lost_tiles_size(), 0);
}

}  // namespace
}  // namespace ferry::simulator
