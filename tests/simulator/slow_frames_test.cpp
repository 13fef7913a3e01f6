// Frames that end, exact, but far later than they should. Each test sets up its cause by hand, and
// draws its shots apart from the roles, so that a change to their random numbers does not move it.

#include "coordinator/schedule/fair_share.h"
#include "simulator/calm_farm.h"
#include "support/known_bug.h"

namespace ferry::simulator {
namespace {

class SlowFrames : protected CalmWorld {
 protected:
  using Filter = bool (*)(const Shot&);

  SlowFrames(const Scenario& chosen, uint32_t threads, uint64_t timing)
      : CalmWorld(chosen, timing) {
    for (size_t index = 0; index < chosen.workers; ++index) set_threads(worker(index), threads);
    run_for(5s);
  }

  static Scenario farm_of(uint32_t workers, Duration turn) {
    Scenario chosen = scenario();
    chosen.workers = workers;
    chosen.compute_time = turn;
    chosen.max_waiting_jobs = 256;
    return chosen;
  }
  void set_threads(Machine& machine, uint32_t threads) {
    farm_.crash(machine, Farm::Crash::kKill);
    machine.hardware.threads = threads;
    farm_.start(machine);
  }

  static bool is_plain(const Shot& shot) {
    return shot.samples == 16 && shot.bounces >= 2 && shot.bounces < 5 && shot.materials.empty();
  }
  static bool is_wide(const Shot& shot) { return is_plain(shot) && shot.camera.fov > 10; }
  static bool is_narrow(const Shot& shot) { return is_plain(shot) && shot.camera.fov < 10; }

  Order& draw(std::string_view artist, const ToyScene& scene, uint32_t tiles, uint32_t rows,
              Filter is_fit) {
    do orders_.emplace_back(new_key(artist), scene, tiles, rows, random_);
    while (!is_fit(orders_.back().shot));
    return orders_.back();
  }
  Order& repeat(const Order& order) { return orders_.emplace_back(new_key(order.artist()), order); }

  pb::JobInfo info(const Order& order) {
    pb::ApiRequest request;
    request.mutable_job()->set_job(order.job);
    return ask(request).job();
  }
  // From when the farm took the job.
  Duration time_taken(Order& order) {
    EXPECT_TRUE(finishes(place(order), 20min));
    const pb::JobInfo job = info(order);
    return 1ms * static_cast<int64_t>(1000 * (job.ended_at() - job.submitted_at()));
  }

  std::string new_key(std::string_view artist) const {
    return fmt::format("{}/{}", artist, orders_.size());
  }

 private:
  Random random_{1};
};

// Ann floods three workers with frames, while Bob orders small ones in turn.
class BesideAFlood : protected SlowFrames {
 protected:
  static constexpr uint32_t kThreads = 3;

  BesideAFlood(const Scenario& chosen, uint64_t timing) : SlowFrames(chosen, kThreads, timing) {}

  // The bound is that of the simulator's own check of the shares.
  std::string compare_shares(const std::function<Order&()>& next_of_bobs) {
    for (int flood = 0; flood < 20; ++flood) place(draw("ann", scene_, 12, 8, is_plain));
    constexpr double kMostAhead = 2 * FairShare::kHorizon;
    for (int frames = 0; frames < 8; ++frames) {
      Order& small = next_of_bobs();
      const Artist& bob = place(small);
      EXPECT_TRUE(run_until([&] { return bob.is_satisfied(); }, 10min));
      EXPECT_EQ(info(small).state(), pb::JobInfo::DONE);
      const double ahead = work_had_by("ann") - 2 * work_had_by("bob");
      if (ahead > kMostAhead)
        return fmt::format("the flood had {:.0f} s of the farm too much", ahead);
    }
    return {};
  }

  const ToyScene& scene_ = toy_scenes().front();

 private:
  // In seconds of the whole farm.
  double work_had_by(std::string_view artist) {
    uint64_t microseconds = 0;
    for (const Order& order : orders_) {
      if (order.job != 0 && order.artist() == artist)
        microseconds += info(order).counters().busy_microseconds();
    }
    return 1e-6 * static_cast<double>(microseconds) / (kThreads * scenario_.workers);
  }
};

struct LongPathsBesideAFlood : BesideAFlood {
  explicit LongPathsBesideAFlood(uint64_t timing) : BesideAFlood(farm_of(3, 600ms), timing) {}

  static bool has_long_paths(const Shot& shot) {
    return shot.samples > 16 && shot.bounces > 5 && !shot.materials.empty();
  }
  std::string play() {
    return compare_shares([this]() -> Order& { return draw("bob", scene_, 1, 1, has_long_paths); });
  }
};

TEST(LongPathsBesideAFlood, GetTheirArtistsShare) {
  testing::known_bug<LongPathsBesideAFlood>("resting-job-loses-its-share");
}

// The paths are short, but a frame of one tile has too few under way to fill the threads.
struct FewTilesBesideAFlood : BesideAFlood {
  explicit FewTilesBesideAFlood(uint64_t timing) : BesideAFlood(chosen(), timing) {}

  static Scenario chosen() {
    Scenario small = farm_of(3, 600ms);
    small.memory = 8 * kMegabyte;
    return small;
  }
  std::string play() {
    return compare_shares([this]() -> Order& {
      BlobShelf no_images;
      Shot shot = fixed_shot(2 * orders_.size(), no_images);
      shot.crop = PixelRect{8, 4, 8 + kTileSide, 10};
      shot.samples = 11;
      shot.clamp = 0.02;
      shot.aovs.depth = shot.aovs.cryptomatte = true;
      return orders_.emplace_back(new_key("bob"), scene_, shot);
    });
  }
};

TEST(FewTilesBesideAFlood, GetTheirArtistsShare) {
  testing::known_bug<FewTilesBesideAFlood>("resting-job-loses-its-share");
}

class TinyWorkers : SlowFrames {
 public:
  explicit TinyWorkers(uint64_t timing) : SlowFrames(chosen(), 3, timing) {}

  std::string play();

 private:
  static Scenario chosen() {
    Scenario tiny = farm_of(6, 150ms);
    tiny.memory = kMegabyte / 2;
    return tiny;
  }
  // All start again, so that none has kept the hits of an earlier frame.
  void leave_one_thread_to(size_t weakest) {
    for (size_t index = 0; index < scenario_.workers; ++index)
      set_threads(worker(index), index == weakest ? 1 : 3);
    run_for(5s);
  }
};

std::string TinyWorkers::play() {
  constexpr double kMostSlowdown = 1.25;
  Order& first = draw("ann", toy_scenes().front(), 12, 2, is_narrow);
  const Duration usual = time_taken(first);
  double slowdown = 0;
  for (size_t weakest = 0; weakest < scenario_.workers && slowdown <= kMostSlowdown; ++weakest) {
    leave_one_thread_to(weakest);
    slowdown = seconds(time_taken(repeat(first))) / seconds(usual);
  }
  return slowdown <= kMostSlowdown
             ? ""
             : fmt::format("with 16 threads of 18, it took {:.2f} times as long", slowdown);
}

TEST(TinyWorkers, DoNotGoAtThePaceOfOneThreadThatServesAHotRegion) {
  testing::known_bug<TinyWorkers>("tiny-workers-outlast-the-simulator");
}

class ConstantChurn : SlowFrames {
 public:
  explicit ConstantChurn(uint64_t timing) : SlowFrames(chosen(), 1, timing) {}

  std::string play();

 private:
  static Scenario chosen() {
    Scenario stored = farm_of(8, 150ms);
    stored.has_store = true;
    return stored;
  }
  void replace_the_oldest_worker() {
    farm_.crash(worker(0), Farm::Crash::kKill);
    farm_.lose(worker(0));
    set_threads(farm_.add(Machine::Role::kWorker), 1);
  }
};

std::string ConstantChurn::play() {
  const ToyScene& scene = toy_scenes()[2];
  Order& first = draw("ann", scene, 12, 8, is_wide);
  const Duration usual = time_taken(first);
  // No worker is left that has kept the hits of the first frame.
  for (uint32_t replaced = 0; replaced < scenario_.workers; ++replaced) {
    replace_the_oldest_worker();
    run_for(3s);
  }
  const Artist& artist = place(repeat(first));
  for (const Time end = timeline_.now() + 3 * usual;
       timeline_.now() < end && !finishes(artist, 3s);)
    replace_the_oldest_worker();
  std::string symptom = artist.is_satisfied()
                            ? ""
                            : fmt::format("it has {:.0f}% of its samples", 100 * job_.progress());
  EXPECT_TRUE(finishes(artist, 10min));
  return symptom;
}

TEST(ConstantChurn, AtMostTriplesTheTimeOfAFrame) {
  testing::known_bug<ConstantChurn>("churn-outruns-repairs");
}

class BusyDisks : SlowFrames {
 public:
  explicit BusyDisks(uint64_t timing) : SlowFrames(farm_of(20, 150ms), 2, timing) {}

  std::string play(bool kills = true);

 private:
  void delay_the_disks(Duration delay) {
    for (Machine* each : farm_.remaining(Machine::Role::kWorker))
      each->disk.latency.set_delay(delay);
  }
};

std::string BusyDisks::play(bool kills) {
  Order& order = draw("ann", toy_scenes().back(), 12, 8, is_wide);
  const Artist& artist = place(order);
  EXPECT_TRUE(run_until([&] { return job_.counters().rays() > 0; }, 60s));
  for (size_t index = 0; kills && index < scenario_.workers; index += 10) restart(worker(index));
  delay_the_disks(6s);
  const uint64_t most = order.reference.rays() * 3 / 2;
  const auto is_wasteful = [&] { return job_.counters().rays() > most; };
  run_until([&] { return is_wasteful() || job_.state() == pb::JobInfo::DONE; }, 30min);
  std::string symptom =
      !is_wasteful() ? ""
                     : fmt::format("it has cast 1.5 times its rays, and has {:.0f}% of its samples",
                                   100 * job_.progress());
  delay_the_disks({});
  EXPECT_TRUE(finishes(artist, 10min));
  return symptom;
}

TEST(BusyDisks, HaveLittleTracedTwiceWhileNoWorkerIsKilled) {
  EXPECT_EQ(BusyDisks(0).play(/*kills=*/false), "");
}

TEST(BusyDisks, HaveLittleTracedTwiceThoughATenthOfTheWorkersAreKilled) {
  for (uint64_t timing = 0; timing < 8; ++timing) EXPECT_EQ(BusyDisks(timing).play(), "");
}

}  // namespace
}  // namespace ferry::simulator
