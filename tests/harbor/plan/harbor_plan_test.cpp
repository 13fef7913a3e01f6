#include "harbor/plan/harbor_plan.h"

#include <gtest/gtest.h>

#include <set>

#include "base/error.h"

namespace ferry::testing {
namespace {

struct Discarder final : BlobSink {
  BlobId put(ByteView blob) override { return BlobId::of(blob); }
};

TEST(HarborPlan, NoTwoPartsOfAnyHarborsShareAKey) {
  constexpr uint64_t kSize = 20 * kMegabyte;
  std::set<BlobId> keys;
  for (const HarborOptions& options : {HarborOptions{.size = kSize},
                                       {.size = kSize + 1},
                                       {.size = kSize, .triangles = 200'000},
                                       {.size = kSize, .seed = 1},
                                       {.size = kSize, .region_size = kMegabyte}}) {
    const HarborPlan plan(options);
    for (const BakeTask& task : plan.tasks()) EXPECT_TRUE(keys.insert(task.key()).second);
  }
}

TEST(HarborPlan, OneGeneratorMakesThePartsOfSeveralHarbors) {
  const Generator generator = harbor_generator();
  Discarder blobs;
  for (const uint64_t seed : {1, 2, 1}) {
    const HarborOptions options{.size = 10 * kMegabyte, .seed = seed};
    const BakeTask task = BakeTask::decode(HarborPlan(options).tasks().at(3).encoded());
    EXPECT_EQ(encode_part(run_task(task, 0, {}, blobs, generator)),
              encode_part(Harbor(options).make_part(3, blobs)));
  }
}

TEST(HarborPlan, AGeneratorRefusesARecipeThatIsNoPartOfAHarbor) {
  Discarder blobs;
  const BakeTask sound = HarborPlan({}).tasks().front();
  EXPECT_THROW(run_task(sound, 0, {}, blobs), BadInput);
  for (const size_t field : {0, 1, 3}) {  // Any seed will do.
    BakeTask task = sound;
    task.recipe.at(field) = uint64_t{1} << 62;
    EXPECT_THROW(run_task(task, 0, {}, blobs, harbor_generator()), BadInput);
  }
}

}  // namespace
}  // namespace ferry::testing
