#include "worker/tiles/home.h"

#include <gmock/gmock.h>

#include "worker/trace/trace_outbox.h"
#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

constexpr JobId kJob = WorkerParts::kJob;
constexpr std::array kLineup{WorkerParts::kJobNumber};

class HomeTest : public ::testing::Test {
 protected:
  struct Started {
    Ticket ticket;
    PathRange range;
  };

  HomeTest() {
    worker_.context.cluster.set_live_workers(
        {{0, {WorkerParts::address_of(0)}}, {kPeer, {WorkerParts::address_of(kPeer)}}});
  }

  // Has the home start all the paths that it will, and takes them as a compute thread would.
  static std::vector<Started> start_paths(WorkerParts& worker) {
    worker.home.feed(1 << 30, kLineup);
    std::vector<Started> started;
    for (const Bundle& bundle : worker.inbox.take(1 << 30, kLineup))
      bundle.for_each_share([&](const Ticket& ticket, ByteView) {
        started.push_back({ticket, bundle.starts()});
      });
    return started;
  }

  static void send_credit_home(WorkerParts& worker, std::span<const Started> started) {
    for (const auto& [ticket, range] : started) {
      ResultMerger merger(worker.shot);
      for (uint32_t path = range.first_path; path < range.first_path + range.paths; ++path) {
        const uint32_t pixel = path / range.samples;
        merger.add_credit({static_cast<uint16_t>(range.tile.x0 + pixel % range.tile.width()),
                           static_cast<uint16_t>(range.tile.y0 + pixel / range.tile.width())},
                          path_credit(0, worker.shot) * kWholeCredit);
      }
      Bytes records;
      merger.take(records);
      worker.home.receive({ticket, RunKind::kResults, records});
    }
    worker.world.run_for(100ms);
  }

  static uint64_t count_paths(std::span<const Started> started) {
    uint64_t paths = 0;
    for (const Started& some : started) paths += some.range.paths;
    return paths;
  }

  // Starts the one piece of a frame, and finishes all but its last bundle, which it returns.
  Started leave_one_bundle_out() {
    worker_.trace(row_of_tiles(1, 1), {0});
    const std::vector<Started> started = start_paths(worker_);
    send_credit_home(worker_, std::span(started).first(started.size() - 1));
    return started.back();
  }

  // The time includes that of a roll call, if the peer answers at once.
  void wait(Duration duration) {
    world_.run_for(duration - 20ms);
    worker_.home.check_deadlines();
    world_.run_for(20ms);
  }

  // A loss is reported and a worker dies in every second, and all rays and calls take `delay`.
  // Returns how many times the piece's last paths were started, or zero if it never ended.
  int trace_on_an_overloaded_farm(uint32_t tile, int delay) {
    worker_.trace(row_of_tiles(8, 1), {tile});
    peer_.time_for_roll_calls = 1s * delay;
    std::map<int, std::vector<Started>> due;
    int starts = 0;
    for (int second = 0; second < 100 * delay; ++second) {
      if (std::vector<Started> started = start_paths(worker_); !started.empty()) {
        due[second + delay] = std::move(started);
        ++starts;
      }
      if (const auto entry = due.extract(second)) send_credit_home(worker_, entry.mapped());
      if (worker_.keeper.progress(kJob, tile) == 1) return starts;
      worker_.home.reset_backoff_after_a_loss();
      worker_.home.receive({.kind = RunKind::kSomethingLost});
      wait(1s);
    }
    return 0;
  }

  // Whether a new piece is traced again within 3 s of a reported loss.
  bool retries_promptly(uint32_t tile) {
    worker_.trace(row_of_tiles(8, 1), {tile});
    const uint64_t paths = count_paths(start_paths(worker_));
    worker_.home.receive({.kind = RunKind::kSomethingLost});
    wait(3s);
    return paths > 0 && count_paths(start_paths(worker_)) == paths;
  }

  static constexpr WorkerNumber kPeer = 3;

  World world_;
  WorkerParts worker_{world_, 0};
  WorkerParts peer_{world_, kPeer};
  const JobCounters& counters_ = worker_.stats.counters(WorkerParts::kJobNumber);
};

TEST_F(HomeTest, HandsAPieceOverWhenItsLastCreditIsBack) {
  const Started last = leave_one_bundle_out();
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 0);
  EXPECT_EQ(worker_.home.paths_out(), last.range.paths);
  send_credit_home(worker_, {&last, 1});
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 1);
  EXPECT_EQ(worker_.home.paths_out(), 0);
}

TEST_F(HomeTest, RetriesOnlyTheMissingPathsAfterALossAndIgnoresTheirLateResults) {
  const Started lost = leave_one_bundle_out();
  wait(3s);
  EXPECT_EQ(counters_.retried_paths, 0) << "silence alone may only be a long queue";
  worker_.home.receive({.kind = RunKind::kSomethingLost});
  wait(3s);
  const std::vector<Started> again = start_paths(worker_);
  EXPECT_EQ(count_paths(again), lost.range.paths);
  EXPECT_EQ(counters_.dropped_paths, lost.range.paths);

  send_credit_home(worker_, {&lost, 1});
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 0);
  send_credit_home(worker_, again);
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 1);
}

TEST_F(HomeTest, RetriesInTheEndEvenIfNobodyReportsALoss) {
  const Started lost = leave_one_bundle_out();
  wait(1min);
  EXPECT_EQ(counters_.timed_out_paths, lost.range.paths);
  EXPECT_EQ(counters_.silent_pieces, 1);
}

TEST_F(HomeTest, StartsNoMorePathsThanItsWindowUntilSomeComeBack) {
  Shot shot = row_of_tiles(4, 256);
  shot.bounces = 255;  // So that each path takes much credit.
  worker_.trace(shot, {0, 1, 2, 3});
  const std::vector<Started> started = start_paths(worker_);
  EXPECT_GT(count_paths(started), 0);
  EXPECT_LT(count_paths(started), 4 * 32 * 32 * 256 / 10);
  EXPECT_EQ(count_paths(start_paths(worker_)), 0);
  send_credit_home(worker_, {&started.back(), 1});
  EXPECT_THAT(count_paths(start_paths(worker_)),
              ::testing::AllOf(::testing::Gt(0), ::testing::Le(started.back().range.paths)));
}

TEST_F(HomeTest, BeginsAJobWithFewPathsOutAndHasMoreAsTheyComeBack) {
  worker_.trace(row_of_tiles(4, 32), {0, 1, 2, 3});
  for (uint64_t back = 0; back < 32768;) {
    const std::vector<Started> started = start_paths(worker_);
    ASSERT_NEAR(count_paths(started), max<uint64_t>(2048, back / 4), 1);
    back += count_paths(started);
    send_credit_home(worker_, started);
  }
}

TEST_F(HomeTest, StartsPiecesOfTheFirstJobThoughALaterOneHasAllTheRoomForSums) {
  WorkerParts small(world_, 1, 8 * kMegabyte);
  Shot shot = row_of_tiles(4, 1);
  shot.bounces = 0;
  shot.aovs = {true, true, true};
  small.trace(shot, {0, 1, 2, 3});
  small.trace(shot, {0, 1, 2, 3}, {}, 2 * kJob);
  small.home.feed(1 << 30, std::array{2U});
  small.home.feed(1 << 30, std::array{1U, 2U});
  EXPECT_THAT(small.inbox.jobs(), ::testing::ElementsAre(1, 2));
}

TEST_F(HomeTest, NamesTheLimitThatKeepsItFromStartingPaths) {
  leave_one_bundle_out();
  EXPECT_EQ(worker_.home.cause_of_waiting(), Wait::kForRays);
  Shot shot = row_of_tiles(4, 256);
  shot.bounces = 255;
  WorkerParts large(world_, 1, 4 * kGigabyte);
  WorkerParts small(world_, 2, 48 * kMegabyte);
  for (WorkerParts* worker : {&large, &small}) {
    worker->trace(shot, {0, 1, 2, 3});
    start_paths(*worker);
  }
  EXPECT_EQ(large.home.cause_of_waiting(), Wait::kForPieces);
  EXPECT_EQ(small.home.cause_of_waiting(), Wait::kForMemory);
}

TEST_F(HomeTest, ShedsAnAttemptWhoseReturnedRaysDoNotFit) {
  const Started out = leave_one_bundle_out();
  const Bytes too_many(worker_.home.free_ray_memory() + 1);
  worker_.home.receive({out.ticket, RunKind::kReturned, too_many});
  EXPECT_EQ(worker_.home.deferred_bytes(), 0);
  EXPECT_EQ(counters_.shed_paths, out.range.paths);
}

TEST_F(HomeTest, AHomeThatShedsAgainAndAgainStartsFewerPathsEachTime) {
  WorkerParts small(world_, 1, 48 * kMegabyte);
  Shot shot = row_of_tiles(1, 1);
  shot.bounces = 30;
  small.trace(shot, {0});
  uint64_t before = kTileSide * kTileSide;
  for (int time = 0; time < 3; ++time) {
    const std::vector<Started> started = start_paths(small);
    ASSERT_LT(count_paths(started), before);
    before = count_paths(started);
    const Bytes too_many(small.home.free_ray_memory() + 1);
    small.home.receive({started.at(0).ticket, RunKind::kReturned, too_many});
    world_.run_for(1s);
  }
}

TEST_F(HomeTest, LeavesMostOfASmallJobForThievesWhileItsRaysAreAway) {
  WorkerParts large(world_, 1, 4 * kGigabyte);
  std::vector<uint32_t> third(8);
  std::iota(third.begin(), third.end(), 0);
  large.trace(row_of_tiles(24, 16), third);
  for (uint64_t back = 0; back < 80 * kTileSide * kTileSide;) {
    const std::vector<Started> started = start_paths(large);
    ASSERT_FALSE(started.empty());
    back += count_paths(started);
    send_credit_home(large, started);
  }
  EXPECT_EQ(count_paths(start_paths(large)), 16 * kTileSide * kTileSide);
}

TEST_F(HomeTest, ASmallHomeBeginsWithNoMoreCreditOutThanItCouldStore) {
  WorkerParts small(world_, 1, 48 * kMegabyte);
  Shot shot = row_of_tiles(4, 256);
  shot.bounces = 30;
  small.trace(shot, {0, 1, 2, 3});
  const uint64_t paths = count_paths(start_paths(small));
  EXPECT_GT(paths, 0);
  EXPECT_LT(paths * path_credit(0, shot) * kTypicalRayBytes, small.context.budget.unparked_rays());
}

TEST_F(HomeTest, ATinyHomeWithAClampKeepsRoomToDeferRays) {
  WorkerParts tiny(world_, 1, 512 * kKilobyte);
  Shot shot = row_of_tiles(1, 1);
  shot.bounces = 2;
  shot.clamp = 1;
  shot.aovs.light_groups = true;
  shot.lights.resize(6, {"sky", EnvironmentLight{}});
  for (int number = 0; Light & light : shot.lights)
    light.group = light.name = fmt::format("sky{}", number++);
  tiny.trace(shot, {0});
  EXPECT_GT(count_paths(start_paths(tiny)), 0);
  EXPECT_GT(tiny.home.free_ray_memory(), tiny.context.budget.unparked_rays() / 2);
}

TEST_F(HomeTest, LetsGoOfEverythingWhenTheJobEnds) {
  worker_.trace(row_of_tiles(2, 4), {0, 1});
  worker_.home.feed(1 << 30, kLineup);
  ASSERT_GT(worker_.inbox.unstarted_paths(), 0);
  worker_.loader.forget_job(kJob);
  worker_.home.review();
  EXPECT_EQ(worker_.inbox.memory(), 0);
  EXPECT_EQ(worker_.home.paths_out(), 0);
}

TEST_F(HomeTest, TracesOnlyTheMissingPixelsWhenAStoppedJobGoesOn) {
  const Started out = leave_one_bundle_out();
  worker_.loader.forget_job(kJob);
  worker_.scheduler.review();
  worker_.home.review();
  EXPECT_EQ(counters_.discarded_paths, kTileSide * kTileSide);

  worker_.trace(worker_.shot, {0});
  const std::vector<Started> again = start_paths(worker_);
  EXPECT_EQ(count_paths(again), out.range.paths);
  EXPECT_EQ(counters_.discarded_paths, out.range.paths);
  send_credit_home(worker_, {&out, 1});
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 0) << "results from before the stop must not count";
  send_credit_home(worker_, again);
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 1);
}

TEST_F(HomeTest, WaitsForRaysThatAPeerStillHasAndSoonNoticesTheirLoss) {
  const Started out = leave_one_bundle_out();
  peer_.held_attempts = {out.ticket.attempt};
  worker_.home.receive({.kind = RunKind::kSomethingLost});
  for (int second = 0; second < 600; ++second) wait(1s);
  EXPECT_EQ(counters_.retried_paths, 0);
  peer_.held_attempts.clear();
  wait(1s);
  EXPECT_EQ(counters_.retried_paths, out.range.paths);
}

TEST_F(HomeTest, RetriesNothingUntilAFrozenPeerIsTakenOut) {
  const Started out = leave_one_bundle_out();
  peer_.process.pause();
  worker_.home.receive({.kind = RunKind::kSomethingLost});
  for (int second = 0; second < 20; ++second) wait(1s);
  EXPECT_EQ(counters_.retried_paths, 0);
  worker_.context.cluster.live_workers.erase(kPeer);
  worker_.endpoint.hang_up(WorkerParts::address_of(kPeer));
  world_.run_for(1ms);
  EXPECT_EQ(counters_.retried_paths, out.range.paths);
}

TEST_F(HomeTest, DoesNotWaitForTheRaysThatARelievedPeerHas) {
  const Started out = leave_one_bundle_out();
  peer_.held_attempts = {out.ticket.attempt};
  worker_.context.cluster.live_workers[kPeer].is_relieved = true;
  wait(15s);
  EXPECT_EQ(counters_.retried_paths, out.range.paths);
}

TEST_F(HomeTest, WaitsInTheEndForRaysThatTakeAnHour) {
  std::vector<Started> out = {leave_one_bundle_out()};
  int minutes_out = 0;
  for (int minute = 0; minute < 600 && minutes_out < 60; ++minute, ++minutes_out) {
    wait(1min);
    std::vector<Started> again = start_paths(worker_);
    if (again.empty()) continue;
    out = std::move(again);
    minutes_out = 0;
  }
  ASSERT_EQ(minutes_out, 60);
  send_credit_home(worker_, out);
  EXPECT_EQ(worker_.keeper.progress(kJob, 0), 1);
}

TEST_F(HomeTest, WaitsForLateRaysThoughLossesAreReportedAllTheTime) {
  EXPECT_EQ(trace_on_an_overloaded_farm(0, 40), 1);
  EXPECT_EQ(trace_on_an_overloaded_farm(1, 40), 1);
}

TEST_F(HomeTest, RetriesPromptlyAgainOnceTheFarmHasRecovered) {
  ASSERT_GT(trace_on_an_overloaded_farm(0, 10), 0);
  for (uint32_t tile = 1; tile < 7; ++tile) {
    wait(5min);
    ASSERT_GT(trace_on_an_overloaded_farm(tile, 1), 0);
  }
  wait(2s);
  peer_.time_for_roll_calls = {};
  EXPECT_TRUE(retries_promptly(7));
}

TEST_F(HomeTest, LearnsNothingFromAPeerThatWakesWhenItsRaysHaveBeenTracedAgain) {
  for (uint32_t tile = 0; tile < 5; ++tile) {
    worker_.trace(row_of_tiles(8, 1), {tile});
    const std::vector<Started> frozen = start_paths(worker_);
    worker_.home.receive({.kind = RunKind::kSomethingLost});
    for (int second = 0; second < 20; ++second) {
      wait(1s);
      send_credit_home(worker_, start_paths(worker_));
    }
    send_credit_home(worker_, frozen);
  }
  EXPECT_TRUE(retries_promptly(7));
}

TEST_F(HomeTest, WaitsForAPathThatHopsForAMinuteAndSoonNoticesItsLoss) {
  const Started out = leave_one_bundle_out();
  TraceOutbox elsewhere(worker_.shot);
  for (int hop = 0; hop < 120; ++hop) {
    elsewhere.forward(elsewhere.enter(out.ticket), 1, PathRay{}, Hit{}, Cursor{});
    elsewhere.take().for_each_run([&](WorkerNumber to, const ferry::Run& run) {
      if (to == out.ticket.home) worker_.home.receive(run);
    });
    if (hop == 60) worker_.home.receive({.kind = RunKind::kSomethingLost});
    wait(500ms);
  }
  EXPECT_EQ(counters_.retried_paths, 0);
  wait(1s);
  EXPECT_EQ(counters_.dropped_paths, out.range.paths);
}

TEST_F(HomeTest, RetriesPromptlyAfterALossThoughItsLastResortHasProvedTooShort) {
  worker_.trace(row_of_tiles(8, 1), {0});
  const std::vector<Started> late = start_paths(worker_);
  for (int second = 0; second < 15; ++second) wait(1s);
  ASSERT_EQ(counters_.silent_pieces, 1);
  send_credit_home(worker_, late);
  send_credit_home(worker_, start_paths(worker_));
  EXPECT_TRUE(retries_promptly(7));
}

TEST_F(HomeTest, LearnsNothingFromItsOwnPause) {
  worker_.trace(row_of_tiles(8, 1), {0});
  const std::vector<Started> started = start_paths(worker_);
  wait(1min);
  send_credit_home(worker_, started);
  send_credit_home(worker_, start_paths(worker_));
  EXPECT_TRUE(retries_promptly(7));
}

}  // namespace
}  // namespace ferry::testing
