#include "render/reference.h"

#include <gtest/gtest.h>

#include <mutex>

#include "base/units.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

class CountedBlobs final : public BlobSource {
 public:
  explicit CountedBlobs(const BlobSource& blobs) : blobs_(blobs) {}

  Bytes read(const BlobId& id) const override {
    const std::lock_guard lock(mutex_);
    most_reads_ = max(most_reads_, ++reads_[id]);
    return blobs_.read(id);
  }
  void read_part(const BlobId& id, uint64_t offset, std::span<uint8_t> into) const override {
    blobs_.read_part(id, offset, into);
  }
  std::string name_of(const BlobId& id) const override { return blobs_.name_of(id); }

  int most_reads() const { return most_reads_; }

 private:
  const BlobSource& blobs_;
  mutable std::mutex mutex_;
  mutable std::map<BlobId, int> reads_;
  mutable int most_reads_ = 0;
};

TEST(Reference, KeepsARegionThatIsLargerThanItsMemory) {
  const BakedScene scene(hostile_scene({}), {});
  ASSERT_EQ(scene.index()->regions().size(), 1);
  const Shot shot{.camera = {.position = {3, 6, 14}, .look_at = {}, .fov = 70},
                  .width = 8,
                  .height = 8,
                  .samples = 1};
  const Frame frame(scene.index(), shot, nullptr);
  const CountedBlobs blobs(scene);
  Reference(blobs, {.memory = kKilobyte}).render(frame);
  EXPECT_EQ(blobs.most_reads(), 1);
}

TEST(Reference, KeepsTwoRegionsThatItsMemoryCannotHoldTogether) {
  const SourceScene source = hostile_scene({});
  std::optional<BakedScene> scene;
  for (uint64_t size = 4 * kMegabyte; !scene || scene->index()->regions().size() < 2;
       size -= size / 8)
    scene.emplace(source, Cut{size});
  ASSERT_EQ(scene->index()->regions().size(), 2);
  const Shot shot{.camera = {.position = {3, 6, 14}, .look_at = {}, .fov = 70},
                  .width = 16,
                  .height = 16,
                  .samples = 1};
  const Frame frame(scene->index(), shot, nullptr);
  const CountedBlobs blobs(*scene);
  Reference(blobs, {.memory = kKilobyte}).render(frame);
  EXPECT_EQ(blobs.most_reads(), 1);
}

// The frame is one tile, so one thread traces it.
TEST(Reference, ReadsARegionForManyRaysIfMoreThanTwoDoNotFit) {
  const SourceScene source = hostile_scene({});
  std::optional<BakedScene> scene;
  for (uint64_t size = 4 * kMegabyte; !scene || scene->index()->regions().size() < 8;
       size -= size / 8)
    scene.emplace(source, Cut{size});
  const Shot shot{.camera = {.position = {3, 6, 14}, .look_at = {}, .fov = 70},
                  .width = 32,
                  .height = 32,
                  .samples = 8};
  const Frame frame(scene->index(), shot, nullptr);
  const CountedBlobs blobs(*scene);
  const ReferenceResult tight = Reference(blobs, {.memory = kKilobyte}).render(frame);
  EXPECT_GT(blobs.most_reads(), 1);
  EXPECT_LT(blobs.most_reads(), tight.counts.rays / 100);
  const ReferenceResult roomy = Reference(*scene, {.memory = kGigabyte}).render(frame);
  EXPECT_EQ(tight.image.channels, roomy.image.channels);
}

}  // namespace
}  // namespace ferry::testing
