#include "worker/storage/region_listing.h"

#include <gmock/gmock.h>

#include "base/section_stream.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

std::set<BlobId> ids_in(const std::vector<RegionBlobs>& listed) {
  std::set<BlobId> ids;
  for (const RegionBlobs& region : listed) {
    for (const SizedBlob& blob : region.blobs) ids.insert(blob.id);
  }
  return ids;
}

// What the holder of every `step`th region must have, by the parsed index.
void expect_listing(const SceneIndex& index, BlobStore& blobs, uint32_t step) {
  std::vector<uint32_t> regions;
  std::set<BlobId> expected;
  for (uint32_t region = step - 1; region < index.regions().size(); region += step) {
    regions.push_back(region);
    expected.insert(index.regions()[region].blob);
    for (const uint32_t asset : index.companions(region))
      expected.insert(index.assets()[asset].asset.blob);
  }
  for (const SceneIndex::AssetRecord& record : index.assets()) {
    if (record.home % step == step - 1 && record.asset.kind != AssetKind::kShotImage)
      expected.insert(record.asset.blob);
  }
  const std::vector<RegionBlobs> listed = list_blobs(blobs, blobs.put(index.blob()), regions);
  EXPECT_EQ(listed.size(), regions.size());
  EXPECT_TRUE(ids_in(listed) == expected);
  EXPECT_TRUE(listed == list_blobs(index, regions));
}

TEST(RegionListing, AgreesWithTheParsedIndex) {
  World world;
  WorkerParts worker(world, 1);
  const simulator::ToyScene crates = simulator::bake_crates("crates", 26'000, 2 * kKilobyte);
  ASSERT_GT(crates.index->regions().size_bytes(), SectionStream::kBlockBytes);
  for (const uint32_t step : {1, 2, 7}) {
    for (const simulator::ToyScene& scene : simulator::toy_scenes())
      expect_listing(*scene.index, worker.blobs, step);
    expect_listing(*simulator::toy_grove().index, worker.blobs, step);
    expect_listing(*crates.index, worker.blobs, step);
  }
}

TEST(RegionListing, PutsADamagedIndexInDoubtWhereverTheDamageIs) {
  const SceneIndex& index = *simulator::toy_scenes().front().index;
  for (const size_t place :
       {size_t{0}, size_t{8}, size_t{15}, size_t{16}, index.blob().size() - 1}) {
    World world;
    WorkerParts worker(world, 1);
    const uint8_t damaged = index.blob()[place] ^ 0x40;
    worker.disk.write_at("blobs/" + index.id().hex(), place, {&damaged, 1});
    EXPECT_THROW(list_blobs(worker.blobs, index.id(), std::array{0U}), Error);
    EXPECT_FALSE(worker.blobs.has(index.id()));
  }
}

TEST(RegionListing, NeedsNoneOfTheMemoryThatRunningFramesHave) {
  World world;
  WorkerParts worker(world, 0);
  MemoryBudget nothing = worker.context.budget;
  nothing.scene = 0;
  const WorkerContext full{worker.options, worker.process, worker.endpoint, worker.blobs, nothing};
  BlobSync sync(
      full, worker.storage.fetcher(), [](const std::string&) { return nullptr; },
      [](const std::string&) {});
  pb::ScenePlan plan;
  *plan.mutable_index() = blob_ref(worker.scene.index->id(), worker.scene.index->blob().size());
  plan.add_regions(0);
  sync.apply(plan);
  world.run_for(1s);
  EXPECT_EQ(sync.report(plan.index().id()).whole_regions_size(), 1);
}

}  // namespace
}  // namespace ferry::testing
