#include "simulator/calm_farm.h"

namespace ferry::simulator {
namespace {

// A farm whose pieces take many seconds, as on workers that share cores.
class SlowPieces : protected CalmWorld {
 protected:
  explicit SlowPieces(uint64_t timing = 0) : CalmWorld(with_slow_turns(), timing) {}

  static Scenario with_slow_turns() {
    Scenario slow = scenario();
    slow.compute_time = 300ms;
    return slow;
  }

  static bool has_many_pieces(const Shot& shot) {
    return shot.samples >= 8 && film_tiles(shot.window()).count() >= 6;
  }
  // Its paths take a few seconds.
  Artist& begin_a_frame() { return await_rays(order()); }
  Artist& begin_a_frame_with_walks() {
    Random random(1);
    const auto has_walks = [](const Shot& shot) {
      return shot.bounces > 0 && !shot.materials.empty();
    };
    do orders_.emplace_back("ann/0", toy_scenes().front(), 12, 8, random);
    while (!has_many_pieces(orders_.back().shot) || !has_walks(orders_.back().shot));
    return await_rays(place(orders_.back()));
  }
  Artist& await_rays(Artist& artist) {
    EXPECT_TRUE(run_until([&] { return job_.counters().rays() > 0; }, 60s));
    return artist;
  }
  void set_paused(bool is_paused) {
    pb::ApiRequest request;
    request.mutable_change()->set_job(job_.job());
    request.mutable_change()->set_paused(is_paused);
    ask(request);
  }
  void add_a_worker() { farm_.start(farm_.add(Machine::Role::kWorker)); }

  bool ends_between_stops(const Artist& artist) {
    int stops = 0;
    for (; stops < 40 && !finishes(artist, 20s); ++stops) {
      set_paused(true);
      if (stops < 2) add_a_worker();
      run_for(3s);
      set_paused(false);
    }
    return stops < 40;
  }

  pb::JobCounters final_counters() {
    run_for(3s);
    pb::ApiRequest request;
    request.mutable_job()->set_job(job_.job());
    return ask(request).job().counters();
  }
};

class WorkUnderWay : public ::testing::Test, protected SlowPieces {};

TEST_F(WorkUnderWay, IsNeverTracedTwiceWithoutAFaultHoweverLongItsWalks) {
  ASSERT_TRUE(finishes(begin_a_frame_with_walks(), 10min));
  const pb::JobCounters counters = final_counters();
  EXPECT_EQ(counters.retried_paths(), 0);
  EXPECT_EQ(counters.speculated_paths(), 0);
}

TEST_F(WorkUnderWay, OutlastsWorkersThatKeepJoining) {
  const Artist& artist = begin_a_frame();
  for (int added = 0; added < 12 && !finishes(artist, 2s); ++added) add_a_worker();
  ASSERT_TRUE(finishes(artist, 10min));
  const pb::JobCounters counters = final_counters();
  EXPECT_LE(counters.discarded_paths(), counters.speculated_paths());
}

TEST_F(WorkUnderWay, AddsUpThoughTheJobStopsBeforeItsPiecesEnd) {
  const Artist& artist = begin_a_frame();
  EXPECT_TRUE(ends_between_stops(artist));
}

struct WalksBetweenStops : SlowPieces {
  explicit WalksBetweenStops(uint64_t timing) : SlowPieces(timing) {}

  std::string play() {
    const Artist& artist = begin_a_frame_with_walks();
    const bool has_ended = ends_between_stops(artist);
    EXPECT_GT(job_.progress(), 0);
    EXPECT_TRUE(finishes(artist, 10min));
    return has_ended ? "" : "the walks start again";
  }
};

TEST_F(WorkUnderWay, AddsUpThoughItsWalksOutlastTheTimeBetweenStops) {
  for (uint64_t timing = 0; timing < 8; ++timing) EXPECT_EQ(WalksBetweenStops(timing).play(), "");
}

TEST_F(WorkUnderWay, IsNotAwaitedFromAStraggler) {
  for (size_t index = 0; index < 4; ++index) worker(index).hardware.compute_time = 100ms;
  const Artist& artist = begin_a_frame();
  worker(0).hardware.slowness = 200;
  EXPECT_TRUE(finishes(artist, 90s)) << "it takes 25 s with no straggler";
  EXPECT_GT(sightings_[Sighting::kDeadline], 0U);
}

TEST_F(WorkUnderWay, OutlastsAPauseWhileNoOtherJobIsTraced) {
  const Artist& artist = begin_a_frame();
  set_paused(true);
  run_for(1min);
  const uint64_t rays = final_counters().rays();
  run_for(1min);
  EXPECT_EQ(final_counters().rays(), rays);
  set_paused(false);
  ASSERT_TRUE(finishes(artist, 10min));
  const pb::JobCounters counters = final_counters();
  EXPECT_EQ(counters.retried_paths() + counters.discarded_paths(), 0);
}

TEST_F(WorkUnderWay, IsCountedByExplainIfAPauseDiscardsIt) {
  begin_a_frame();
  set_paused(true);
  pb::ApiRequest request;
  request.mutable_explain()->set_job(job_.job());
  ASSERT_TRUE(finishes(order(), 10min));
  EXPECT_GT(ask(request).explanation().retries().discarded(), 0);
}

}  // namespace
}  // namespace ferry::simulator
