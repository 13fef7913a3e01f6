#include "worker/storage/blob_sync.h"

#include <gtest/gtest.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

class BlobSyncTest : public ::testing::Test {
 protected:
  BlobSyncTest() {
    pb::ScenePlan plan;
    *plan.mutable_index() = blob_ref(index_.id(), index_.blob().size());
    plan.set_repair(true);
    for (uint32_t region = 0; region < index_.regions().size(); ++region) plan.add_regions(region);
    sync_.apply(plan);
    world_.run_for(5s);
  }

  size_t count_whole() const { return sync_.report(index_.id().hex()).whole_regions().size(); }

  World world_;
  WorkerParts worker_{world_, 0};
  const SceneIndex& index_ = *worker_.scene.index;
  BlobSync& sync_ = worker_.storage.sync();
};

TEST_F(BlobSyncTest, LooksAtNoWholeRegionAgainWhenOtherBlobsComeAndGo) {
  ASSERT_EQ(count_whole(), index_.regions().size());
  const uint64_t before = sync_.steps();
  const BlobId other = worker_.blobs.put(bytes_of(std::string("other")));
  world_.run_for(1s);
  worker_.blobs.offer_spare(*sync_.wanted(), 1, {}, kMaxIdsPerCall);
  EXPECT_TRUE(worker_.blobs.discard(other, 1));
  world_.run_for(1s);
  EXPECT_LT(sync_.steps() - before, index_.regions().size());
  EXPECT_EQ(count_whole(), index_.regions().size());
}

TEST_F(BlobSyncTest, ReportsARegionThatIsLostAndComesBack) {
  const BlobId id = index_.regions()[0].blob;
  worker_.disk.write_at("blobs/" + id.hex(), 0, Bytes(8));
  worker_.blobs.scrub_again(id);
  while (worker_.blobs.has(id)) worker_.blobs.scrub();
  world_.run_for(1s);
  EXPECT_EQ(count_whole(), index_.regions().size() - 1);

  worker_.blobs.put(worker_.scene.blobs.read(id));
  world_.run_for(1s);
  EXPECT_EQ(count_whole(), index_.regions().size());

  worker_.blobs.doubt(id);
  world_.run_for(1s);
  EXPECT_EQ(count_whole(), index_.regions().size() - 1);
}

}  // namespace
}  // namespace ferry::testing
