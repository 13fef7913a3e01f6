// What a long sequence costs the farm, and the other artists. FERRY_SEQUENCE_FRAMES sets its
// length.

#include <gmock/gmock.h>
#include <malloc.h>

#include "shading/shot/shot_json.h"
#include "simulator/calm_farm.h"
#include "simulator/lighter.h"

namespace ferry::simulator {
namespace {

using ::testing::HasSubstr;

Shot panning_shot(uint32_t frame, uint32_t tiles, uint32_t samples) {
  Shot shot{.width = tiles * kTileSide, .height = 2, .samples = samples, .bounces = 1};
  shot.camera.position = {0.001 * frame, 5, 11};
  shot.camera.look_at = {0, 0, 0};
  shot.lights = {{"sky", EnvironmentLight{}}};
  return shot;
}

Shot tiny_shot(uint32_t frame, BlobShelf& /*images*/) { return panning_shot(frame, 2, 1); }

class FarmWithOutputs : public CalmFarm {
 protected:
  explicit FarmWithOutputs(uint32_t queue = JobLimits::kUsualQueue)
      : CalmFarm(with_outputs(queue)) {
    folder_.on_file = [this](const std::string& path, const OutputFolder::File& file) {
      lighter_->check(path, file);
    };
  }

  static Scenario with_outputs(uint32_t queue) {
    Scenario shape = scenario();
    shape.has_sequences = true;
    shape.max_waiting_jobs = queue;
    shape.compute_time = 2ms;
    shape.bytes_per_second = kGigabyte;
    return shape;
  }
  Lighter& send(Lighter::Plan plan) {
    lighter_ = &lighters_.emplace_back(timeline_, farm_, std::move(plan));
    lighter_->begin();
    return *lighter_;
  }
  bool writes(uint32_t frames, Duration limit) {
    return run_until([&] { return lighter_->seen().sequence().written() >= frames; }, limit);
  }
  bool is_done_within(Duration limit) {
    return run_until([&] { return lighter_->is_satisfied(); }, limit);
  }
  std::vector<Machine*> workers() { return farm_.remaining(Machine::Role::kWorker); }
  // All that the leader's process has in the heap is freed when it is killed.
  int64_t weigh_the_leader() {
    const auto in_use = [] {
      return static_cast<int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd);
    };
    Machine& leader = farm_.leader();
    const int64_t before = in_use();
    farm_.crash(leader, Farm::Crash::kKill);
    const int64_t bytes = before - in_use();
    farm_.start(leader);
    return bytes;
  }
  // From its push until its image has been fetched.
  Duration time_a_draft() {
    const Time start = timeline_.now();
    const std::string key = fmt::format("bob/{}", orders_.size());
    Order& draft = orders_.emplace_back(key, toy_scenes().front(), 2 * orders_.size());
    EXPECT_TRUE(finishes(place(draft), 60s));
    EXPECT_EQ(refused_pushes_, 0);
    return std::min<Duration>(
        timeline_.now() - start,
        1us * static_cast<int64_t>(1e6 * (job_.ended_at() - job_.submitted_at())));
  }
  double busy_seconds() {
    double sum = 0;
    for (const Machine* worker : workers()) sum += worker->running->process.usage().cpu_seconds;
    return sum;
  }

  OutputFolder& folder_ = *farm_.outputs;
  std::deque<Lighter> lighters_;
  Lighter* lighter_ = nullptr;
};

TEST_F(FarmWithOutputs, ALongAnimationEndsOnSmallDisksAndHoldsUpNoDraft) {
  const char* const asked = std::getenv("FERRY_SEQUENCE_FRAMES");
  const uint32_t frames = asked != nullptr ? std::stoul(asked) : 1500;
  time_a_draft();
  const Duration alone = time_a_draft();
  constexpr uint64_t kRoom = 4 * kMegabyte;
  for (Machine* worker : workers())
    worker->disk.set_capacity(worker->disk.used_bytes() + kDiskReserve + kRoom);

  send({.key = "ann/walk", .frames = frames, .shot = tiny_shot});
  Duration slowest{};
  int64_t early_bytes = 0;
  size_t most_records = 0;
  for (uint32_t tenths = 1; tenths < 10; ++tenths) {
    ASSERT_TRUE(writes(frames * tenths / 10, 1s * frames)) << lighter_->describe();
    slowest = std::max(slowest, time_a_draft());
    most_records = max(most_records, farm_.etcd.entries().size());
    if (tenths == 2) early_bytes = weigh_the_leader();
  }
  const int64_t late_bytes = weigh_the_leader();
  ASSERT_TRUE(is_done_within(1s * frames)) << lighter_->describe();
  fmt::print("{} frames in {:.0f} s; leader {} then {} bytes; {} records; drafts {} then {} ms\n",
             frames, seconds(timeline_.now()), early_bytes, late_bytes, most_records,
             alone.count() / 1000, slowest.count() / 1000);
  EXPECT_LT(slowest, alone * 3 / 2);
  EXPECT_LE(late_bytes, early_bytes + static_cast<int64_t>(kMegabyte));
  EXPECT_LT(most_records, 200U);
  run_for(30s);
  const pb::FarmInfo farm = ask_about_the_farm();
  EXPECT_EQ(farm.scenes_size(), 2);
  EXPECT_EQ(farm.room().jobs(), orders_.size());
}

TEST_F(FarmWithOutputs, RendersForNineTenthsOfTheTimeIfFramesTakeSeconds) {
  for (Machine* worker : workers()) worker->hardware.compute_time = 10ms;
  folder_.write_time = 1s;
  const auto share_of_time = [&](const std::string& key, uint32_t frames, uint32_t samples) {
    send({.key = key, .frames = frames, .shot = [=](uint32_t frame, BlobShelf&) {
            return panning_shot(frame, 48, samples);
          }});
    const Time start = timeline_.now();
    const double busy = busy_seconds();
    EXPECT_TRUE(is_done_within(1h)) << lighter_->describe();
    const double whole = seconds(timeline_.now() - start);
    uint32_t threads = 0;
    for (const Machine* worker : workers()) threads += worker->hardware.threads;
    fmt::print("{} frames of {} spp: {:.2f} s each, busy {:.3f}\n", frames, samples, whole / frames,
               (busy_seconds() - busy) / (whole * threads));
    return (busy_seconds() - busy) / (whole * threads);
  };
  EXPECT_GT(share_of_time("ann/many", 30, 256), 0.9);
}

TEST_F(FarmWithOutputs, KeepsHalfOfThePlacesForScenesAtMostWhileItsOutputsAreFull) {
  folder_.is_full = true;
  const Lighter& lighter = send({.key = "ann/walk", .frames = 540, .shot = tiny_shot});
  ASSERT_TRUE(run_until([&] { return lighter.seen().sequence().sent() == 512; }, 20min))
      << lighter.describe();
  run_for(20s);
  EXPECT_THAT(lighter.describe(), HasSubstr("kept for other artists"));
  EXPECT_EQ(lighter.seen().state(), pb::JobInfo::PAUSED);
  EXPECT_THAT(lighter.seen().reason(), HasSubstr("the folder is full"));
  EXPECT_EQ(ask_about_the_farm().room().jobs(), 6U);
  time_a_draft();
  folder_.is_full = false;
  EXPECT_TRUE(is_done_within(20min)) << lighter.describe();
}

class FarmWithOnePlace : public FarmWithOutputs {
 protected:
  FarmWithOnePlace() : FarmWithOutputs(1) {}
};

TEST_F(FarmWithOnePlace, TakesTheRestOfASequenceWhoseFirstFrameFillsTheQueue) {
  const auto long_shot = [](uint32_t frame, BlobShelf& /*images*/) {
    return panning_shot(frame, 2, 1 << 16);
  };
  const Lighter& lighter = send({.key = "ann/walk", .frames = 8, .shot = long_shot});
  EXPECT_TRUE(run_until([&] { return lighter.seen().sequence().sent() == 8; }, 10s))
      << lighter.describe();
  EXPECT_EQ(ask_about_the_farm().room().unfinished_jobs(), 1U);
}

TEST_F(FarmWithOnePlace, GivesItToNobodyBetweenTheFramesOfASequence) {
  time_a_draft();
  const Lighter& lighter = send({.key = "ann/walk", .frames = 12, .shot = tiny_shot});
  ASSERT_TRUE(run_until([&] { return lighter.seen().job() != 0; }, 10s)) << lighter.describe();
  pb::ApiRequest request;
  pb::SubmitRequest& submit = *request.mutable_submit();
  submit.set_request_key("bob/eager");
  submit.set_artist("bob");
  submit.set_scene(toy_scenes().front().index->id().hex());
  submit.set_shot(shot_to_json(panning_shot(0, 2, 1)));
  ask(request);  // It asks again as soon as it is refused.
  request.mutable_job()->set_job(lighter.seen().job());
  EXPECT_EQ(ask(request).job().state(), pb::JobInfo::DONE);
}

TEST_F(FarmWithOutputs, TakesLittleOfEtcdForTheShotsOfAPanAndWritesOnlyWhatChanged) {
  folder_.is_away = true;
  const auto one_pose = [](uint32_t) { return 0U; };
  const uint64_t before = ask_about_the_farm().room().record_bytes();
  const Lighter& first = send({"ann/1", 600, one_pose, tiny_shot});
  ASSERT_TRUE(run_until([&] { return first.is_acknowledged(); }, 10s)) << first.describe();
  EXPECT_LT(ask_about_the_farm().room().record_bytes() - before, 600U * 40);
  folder_.is_away = false;
  ASSERT_TRUE(is_done_within(10min)) << first.describe();

  const auto changed = [](uint32_t frame, BlobShelf& images) {
    return tiny_shot(frame % 100 == 7 ? frame + 1 : frame, images);
  };
  const uint64_t writes = folder_.writes;
  const Lighter& second = send({"ann/2", 600, one_pose, changed});
  ASSERT_TRUE(is_done_within(1min)) << second.describe();
  EXPECT_EQ(second.seen().sequence().unchanged(), 594U);
  EXPECT_EQ(folder_.writes - writes, 6U);
}

}  // namespace
}  // namespace ferry::simulator
