#include "worker/jobs/job_loader.h"

#include <gtest/gtest.h>

#include "protocol/stages.h"
#include "shading/shot/shot_json.h"
#include "simulator/toy_scene.h"
#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

// Worker 0 has the blobs, and worker 1 loads the jobs.
class JobLoaderTest : public ::testing::Test {
 protected:
  JobLoaderTest() {
    pb::ScenePlan scene;
    *scene.mutable_index() = stored(index_.blob());
    scenes_.apply(scene);
    pb::ServerChanges servers;
    servers.set_scene(scene.index().id());
    servers.set_is_traced(true);
    servers.set_regions(static_cast<uint32_t>(index_.regions().size()));
    scenes_.apply(servers);
  }

  pb::BlobRef stored(ByteView bytes) { return blob_ref(farm_[0].blobs.put(bytes), bytes.size()); }

  pb::JobPlan plan_for(uint32_t number) {
    pb::JobPlan plan;
    plan.set_job(JobId{number} << 32);
    plan.set_scene(index_.id().hex());
    plan.set_tracing(true);
    *plan.mutable_shot() = stored(bytes_of(shot_to_json(Shot{.seed = number})));
    return plan;
  }

  void start(const std::vector<pb::JobPlan>& plans) {
    farm_.run_for(1s);
    for (const pb::JobPlan& plan : plans) {
      farm_[1].context.cluster.lineup.push_back(job_number(plan.job()));
      loader_.apply(plan);
    }
    loader_.review();
  }

  const SceneIndex& index_ = *simulator::toy_scenes().front().index;
  StorageFarm farm_{2};
  StorageNode& node_ = farm_[1];
  JobStats stats_{1};
  PlannedScenes scenes_;
  SceneMemory memory_{node_.blobs, node_.context.budget};
  Replicators replicators_{node_.context, stats_, node_.storage.fetcher(), scenes_, memory_};
  MemoryBroker broker_{node_.process, kGigabyte, memory_, replicators_};
  JobLoader loader_{node_.context, node_.storage.fetcher(), scenes_, memory_, broker_,
                    [](JobId) {}};
};

TEST_F(JobLoaderTest, ADraftDoesNotWaitForTheImageOfAJobAheadOfIt) {
  const Bytes image = noise(100);
  pb::JobPlan first = plan_for(1);
  *first.add_images() = blob_ref(BlobId::of(image), image.size());
  start({first, plan_for(2)});
  farm_.run_for(100ms);
  EXPECT_EQ(loader_.ready(1), nullptr);
  EXPECT_NE(loader_.ready(2), nullptr);
  pb::JobReport report;
  loader_.describe(first.job(), report);
  EXPECT_EQ(report.waiting_for(), first.images(0).id());

  stored(image);
  EXPECT_TRUE(farm_.run_until([&] { return loader_.ready(1) != nullptr; }));
}

TEST_F(JobLoaderTest, AFrameTakesOverItsPilotsLightsAndThePilotIsForgotten) {
  const pb::JobPlan frame = plan_for(1);
  pb::JobPlan pilot = frame;
  pilot.set_job(JobId{pilot_number(1)} << 32);
  pilot.set_pilot_width(16);
  pilot.set_pilot_height(9);
  start({pilot});
  ASSERT_TRUE(farm_.run_until([&] { return loader_.ready(pilot_number(1)) != nullptr; }));
  const std::shared_ptr<const Frame> small = loader_.ready(pilot_number(1))->frame;

  pilot.set_tracing(false);
  start({pilot, frame});
  ASSERT_TRUE(farm_.run_until([&] { return loader_.ready(1) != nullptr; }));
  EXPECT_EQ(&loader_.ready(1)->frame->lights, &small->lights);
  EXPECT_EQ(loader_.ready(1)->frame->shot.width, Shot{}.width);
  EXPECT_EQ(loader_.planned(), std::vector{frame.job()});
}

TEST_F(JobLoaderTest, JobsThatShareAnImageFetchItOnceAndOnlyTheIndexGoesToDisk) {
  const pb::BlobRef image = stored(noise(100'000));
  std::vector<pb::JobPlan> plans = {plan_for(1), plan_for(2), plan_for(3)};
  uint64_t bytes = index_.blob().size() + image.bytes();
  for (pb::JobPlan& plan : plans) {
    *plan.add_images() = image;
    bytes += plan.shot().bytes();
  }
  start({plans[0], plans[1]});
  ASSERT_TRUE(farm_.run_until([&] { return loader_.ready(1) && loader_.ready(2); }));
  for (const int ended : {0, 1}) loader_.forget_job(plans[ended].job());
  start({plans[2]});
  ASSERT_TRUE(farm_.run_until([&] { return loader_.ready(3) != nullptr; }));
  EXPECT_EQ(farm_[0].bytes_served, bytes);
  EXPECT_EQ(farm_[1].blobs.bytes(), index_.blob().size());
}

TEST_F(JobLoaderTest, KeepsNothingOfAPlanWithAMalformedId) {
  pb::JobPlan plan = plan_for(1);
  plan.add_images()->set_id("nonsense");
  EXPECT_THROW(loader_.apply(plan), BadInput);
  EXPECT_FALSE(loader_.is_planned(1));
}

TEST_F(JobLoaderTest, LoadsOnlyTheJobsThatFitAndSaysSo) {
  std::vector<pb::JobPlan> plans = {plan_for(1), plan_for(2)};
  for (pb::JobPlan& plan : plans) plan.set_frame_bytes(node_.context.budget.frames / 3 * 2);
  start(plans);
  farm_.run_for(5s);
  EXPECT_NE(loader_.ready(1), nullptr);
  EXPECT_EQ(loader_.ready(2), nullptr);
  pb::JobReport report;
  loader_.describe(plans[1].job(), report);
  EXPECT_TRUE(report.lacks_room());

  loader_.forget_job(plans[0].job());
  loader_.review();
  farm_.run_for(5s);
  EXPECT_NE(loader_.ready(2), nullptr);
}

}  // namespace
}  // namespace ferry::testing
