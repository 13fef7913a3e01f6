#include "protocol/wire/bake_terms.h"
#include "simulator/calm_farm.h"
#include "simulator/remote_bake.h"

namespace ferry::simulator {
namespace {

// A bake on the farm has made all its parts, and its client has gone before it pushed the scene.
class AbandonedBake : public CalmFarm {
 protected:
  AbandonedBake() {
    RemoteBake bake(timeline_.timing_stream("abandoned bake"), toy_source().tasks);
    for (bake.restart(); !bake.is_done();) bake.hear(ask(bake.next_request()));
    run_for(2s);
  }

  uint64_t blob_bytes() {
    uint64_t bytes = 0;
    const pb::FarmInfo farm = ask_about_the_farm();
    for (const pb::WorkerInfo& worker : farm.workers()) bytes += worker.disk_use().blobs();
    return bytes;
  }
  void remove_the_unused() {
    pb::ApiRequest request;
    request.mutable_tidy();
    ask(request);
    run_for(50s);
  }
};

TEST_F(AbandonedBake, LosesItsPartsToARemovalOfTheUnusedOnlyOnceItIsSilent) {
  const uint64_t baked = blob_bytes();
  ASSERT_GT(baked, 0);
  remove_the_unused();
  run_for(kRoundSilence);
  EXPECT_EQ(blob_bytes(), baked);
  remove_the_unused();
  EXPECT_EQ(blob_bytes(), 0);
}

}  // namespace
}  // namespace ferry::simulator
