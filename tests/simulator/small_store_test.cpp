#include "protocol/stored/store_keys.h"
#include "protocol/stored/store_reader.h"
#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

// The workers could have far more calls under way than the store serves within their deadline.
class SmallStore : public CalmFarm {
 protected:
  static constexpr uint32_t kWorkers = 32;
  static constexpr Duration kServiceTime = 100ms;

  SmallStore() : CalmFarm(crowded()) { bucket_.service_time = kServiceTime; }

  static Scenario crowded() {
    Scenario many = scenario();
    many.workers = kWorkers;
    many.memory = 4 * kGigabyte;
    many.has_store = true;
    return many;
  }

  Bucket& bucket_ = farm_.bucket;
};

TEST_F(SmallStore, APushGoesAtItsPace) {
  const ToyScene scene = bake_crates("crates", 1200, 2 * kKilobyte);
  const Duration least = kServiceTime * scene.blobs.all().size();
  ASSERT_GT(least, 30s);
  order(scene);
  EXPECT_TRUE(run_until([&] { return orders_[0].job != 0; }, least * 5 / 4));
  EXPECT_LT(seconds(bucket_.longest_wait), 10);
  EXPECT_EQ(refused_pushes_, 0);
}

TEST_F(SmallStore, EmptyWorkersDoNotRepeatTheReadsThatItIsStillServing) {
  const ToyScene scene = bake_crates("crates", 400, 2 * kKilobyte);
  bucket_.service_time = {};
  ASSERT_TRUE(finishes(order(scene), 60s));
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.lose(*machine);
  run_for(10s);
  for (uint32_t i = 0; i < kWorkers; ++i) farm_.start(farm_.add(Machine::Role::kWorker));
  run_for(2s);
  bucket_.service_time = kServiceTime;
  const Duration least = kServiceTime * scene.blobs.all().size();
  bucket_.bytes_got.clear();
  EXPECT_TRUE(finishes(order(scene), least * 3 / 2 + 10s));
  const auto is_read_again = [&](const auto& got) {
    return StoreKeys::part_at(got.first) && got.second > bucket_.objects().at(got.first).size();
  };
  EXPECT_LT(std::ranges::count_if(bucket_.bytes_got, is_read_again), kWorkers / 2);
  EXPECT_LT(seconds(bucket_.longest_wait), 10);
}

TEST_F(SmallStore, EmptyWorkersRetriesDoNotSwampOneThatIsHalfAsFast) {
  const ToyScene scene = bake_crates("crates", 400, 2 * kKilobyte);
  bucket_.service_time = {};
  ASSERT_TRUE(finishes(order(scene), 60s));
  for (Machine* machine : farm_.remaining(Machine::Role::kWorker)) farm_.lose(*machine);
  run_for(10s);
  for (uint32_t i = 0; i < kWorkers; ++i) farm_.start(farm_.add(Machine::Role::kWorker));
  run_for(2s);
  bucket_.service_time = 2 * kServiceTime;
  EXPECT_TRUE(finishes(order(scene), 4 * bucket_.service_time * scene.blobs.all().size()));
}

// Every read takes over a second, however many are under way.
struct DistantStore : ObjectStore {
  explicit DistantStore(Runtime& clock) : runtime(clock) {}

  void get(std::string, std::optional<Range>, Done done) override {
    runtime.after(1200ms, [done] { done({.bytes = Bytes(1)}); });
  }
  void put(std::string, std::shared_ptr<const Bytes>, Done) override {}
  void list(std::string, std::string, Done) override {}
  void remove(std::string, Done) override {}

  Runtime& runtime;
};

TEST(ADistantStore, IsGivenManyReadsAtOnce) {
  Timeline timeline(1, false);
  const Hardware hardware;
  Process process(timeline, hardware, 0, [](const std::string&) {});
  StoreLink link(process,
                 [&](const std::string&) { return std::make_unique<DistantStore>(process); });
  link.open("s3://far");
  StoreReader reader(process, link, [](const Address&) {});
  pb::Request request;
  request.mutable_read_range()->set_bytes(1);
  int answers = 0;
  for (int i = 0; i < 200; ++i) {
    reader.serve(address_in_store(StoreKeys(1).of(StoredBlob{{}, 1, 1})), request,
                 [&](const pb::Response& response) { answers += response.data().size() == 1; });
  }
  timeline.run_for(60s);  // One at a time would take four minutes.
  EXPECT_EQ(answers, 200);
}

}  // namespace
}  // namespace ferry::simulator
