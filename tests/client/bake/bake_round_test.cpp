#include "client/bake/bake_round.h"

#include <gmock/gmock.h>

#include <future>
#include <set>

#include "bake/plan/bake_plan.h"
#include "protocol/wire/bake_terms.h"
#include "support/fake_coordinator.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

constexpr AssetKey kPaint = 1;
constexpr size_t kImageTask = 0;

struct NoShotImages final : BlobSink {
  BlobId put(ByteView blob) override { return BlobId::of(blob); }
};

// It has no outcome to give until the client has asked a few times since the image came.
class SlowWorker {
 public:
  pb::ApiResponse serve(const pb::BakeWork& work) {
    for (const pb::SourceChunk& chunk : work.chunks()) has_image_ |= chunk.task() == kImageTask;
    if (work.orders().empty()) return {};

    std::set<uint32_t> asked;
    for (const pb::BakeOrder& order : work.orders()) asked.insert(order.task());
    EXPECT_THAT(unanswered_, ::testing::IsSubsetOf(asked));
    if (asked.size() == kMaxOrdersPerRequest && !std::exchange(is_full_, true)) full.set_value();
    unanswered_ = asked;
    if (!has_image_ || ++asks_since_image_ < 10) return {};

    pb::ApiResponse response;
    for (const uint32_t task : std::exchange(unanswered_, {})) {
      pb::BakeOutcome& outcome = *response.add_outcomes();
      outcome.set_task(task);
      outcome.set_part("part");
    }
    return response;
  }

  std::promise<void> full;  // Once a request has had all the orders that it may.

 private:
  std::set<uint32_t> unanswered_;
  bool is_full_ = false;
  bool has_image_ = false;
  int asks_since_image_ = 0;
};

TEST(BakeRound, RepeatsAnOrderUntilItsOutcomeHasCome) {
  SlowWorker worker;
  std::shared_future<void> before_loading;
  const auto pour = [&](SceneSink& sink) {
    Mesh ball = lumpy_ball(0, 200);
    ball.material = std::make_shared<Material>(
        Material{.bindings = {{.texture = kPaint, .target = TextureTarget::kBaseColor}}});
    sink.add_mesh(std::move(ball), {}, 0, "ball");
    sink.add_texture({kPaint, "paint", kMegabyte, [&] {
                        if (before_loading.valid()) before_loading.wait();
                        return TexelImage{1, 1, TexelFormat::kLinear8, {0}};
                      }});
  };
  NoShotImages shot_images;
  Readers alone;
  BakePlan plan({"ball", pour}, {.region_size = 16 * kKilobyte}, kGigabyte, shot_images, alone);
  ASSERT_TRUE(plan.tasks().at(kImageTask).is_image());
  Dealt workers;
  std::vector<size_t> wanted;
  for (size_t task = 0; task < plan.tasks().size(); ++task) {
    if (plan.tasks()[task].weight() > 0) workers[wanted.emplace_back(task)] = 0;
  }
  ASSERT_GT(workers.size(), 2 * kMaxOrdersPerRequest);

  before_loading = worker.full.get_future();
  FakeCoordinator leader(
      [&](const pb::ApiRequest& request) { return worker.serve(request.bake().work()); });
  FarmClient farm({{{leader.url()}}});
  size_t baked = 0;
  const BakeRound::Handlers handlers{
      [](uint64_t) {}, [&](size_t, const std::string&) { ++baked; },
      [](uint32_t, const std::string& why) { ADD_FAILURE() << why; }};
  BakeRound round({farm, plan, 1, BakeRound::kLeastMemory, handlers}, 1, workers);
  round.run([&] {
    const auto take = std::bind_front(&BakeRound::take, &round);
    plan.send_geometry(0, wanted, take, [](size_t) {});
    for (const size_t task : wanted) {
      if (task != kImageTask) round.order(task);
    }
    plan.send_images(
        0, wanted, [](size_t) { return true; }, take, [&](size_t task) { round.order(task); });
  });
  EXPECT_EQ(baked, workers.size());
}

}  // namespace
}  // namespace ferry::testing
