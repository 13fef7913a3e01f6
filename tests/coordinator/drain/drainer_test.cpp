#include "coordinator/drain/drainer.h"

#include <gtest/gtest.h>

#include "support/noise.h"
#include "support/storage_farm.h"

namespace ferry::testing {
namespace {

// With a slow etcd, a sweep takes longer than the drain's counts are apart.
TEST(Drainer, CollectionGoesOnBesideADrainedWorker) {
  StorageFarm farm(4);
  SceneLibrary library(farm.context, farm.membership, farm.directory, {});
  JobBoard board(farm.context, farm.membership, farm.directory, library, {}, [] {});
  Drainer drainer(farm.context, farm.membership, farm.directory, library, board);
  farm.membership.set_draining(3, true);
  farm.membership[3].reported = 1;
  farm.membership[3].unreported_below = 0;
  ASSERT_TRUE(farm.run_until([&] {
    drainer.review();
    return farm.membership[3].is_drained();
  }));

  farm.world.etcd.latency = 1s;
  std::vector<BlobId> garbage;
  for (WorkerNumber worker = 0; worker < 3; ++worker)
    garbage.push_back(farm[worker].blobs.put(noise(10, worker)));
  farm.context.holds.hold(garbage);
  for (const BlobId& id : garbage) {
    EXPECT_TRUE(farm.run_until([&] {
      drainer.review();
      return farm.count_copies(id) == 0;
    }));
  }
  EXPECT_TRUE(farm.membership[3].is_drained());
}

}  // namespace
}  // namespace ferry::testing
