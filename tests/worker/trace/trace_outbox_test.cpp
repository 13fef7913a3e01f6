#include "worker/trace/trace_outbox.h"

#include <gtest/gtest.h>

#include <map>

#include "base/sampling/random.h"

namespace ferry {
namespace {

Ticket ticket(uint32_t number) { return {1, 0, static_cast<WorkerNumber>(number % 7), 0, number}; }

// A path that crosses a pane hands all its credit on.
TEST(TraceOutbox, DoesNotGrowWithLandingsThatSendNothingHome) {
  TraceOutbox outbox({});
  const TraceOutbox::Attempt attempt = outbox.enter(ticket(1));
  const size_t before = outbox.memory();
  for (int i = 0; i < 1000; ++i) {
    const Pixel pixel{static_cast<uint16_t>(i % 2), 0};
    outbox.add_credit(attempt, pixel, 0);
    outbox.add_light(attempt, pixel, {});
  }
  EXPECT_EQ(outbox.memory(), before);
}

// More attempts than it remembers, so that some have two accounts.
TEST(TraceOutbox, GivesEveryRayAndResultToItsOwnAttemptAndWorker) {
  constexpr uint32_t kAttempts = 5000;
  const PixelRect rect{0, 0, 2, 1};
  TraceOutbox bag({});
  const FilmLayout layout({});
  Random random(1);
  for (int turn = 0; turn < 2; ++turn) {
    std::vector<TileSums> wanted(kAttempts, {rect, 4}), got = wanted;
    std::map<std::pair<uint32_t, WorkerNumber>, int> rays;
    for (int i = 0; i < 20'000; ++i) {
      const uint32_t number = random.below(kAttempts);
      const TraceOutbox::Attempt attempt = bag.enter(ticket(number));
      const auto to = static_cast<WorkerNumber>(random.below(3));
      const Pixel pixel{static_cast<uint16_t>(i % 2), 0};
      const Contribution light{Rgb::gray(random.uniform())};
      bag.forward(attempt, to, ShadowRay{}, Cursor{number});
      bag.add_credit(attempt, pixel, 2);
      bag.add_light(attempt, pixel, light);
      bag.add_first_hit(attempt, pixel, {});
      ++rays[{number, to}];
      layout.add_light(light, wanted[number].at(pixel));
      layout.add_first_hit({}, wanted[number].at(pixel));
    }

    uint64_t credit = 0;
    bag.take().for_each_run([&](WorkerNumber to, const ferry::Run& run) {
      const uint32_t number = run.ticket.attempt;
      if (run.kind == RunKind::kResults) {
        EXPECT_EQ(to, number % 7);
        credit += add_results(run.records, 0, got[number]);
        return;
      }
      ShadowRay shadow;
      CarriedInstances carried;
      for (ByteReader reader(run.records); !reader.empty(); --rays[{number, to}])
        EXPECT_EQ(RayRecord::read(reader, shadow, carried).site, number);
    });
    EXPECT_EQ(credit, 40'000);
    for (const auto& [run, missing] : rays) EXPECT_EQ(missing, 0);
    for (uint32_t number = 0; number < kAttempts; ++number)
      EXPECT_TRUE(std::ranges::equal(got[number].sums(), wanted[number].sums()));
  }
}

TEST(TraceOutbox, MakesOneRunForEachAttemptAndWorker) {
  TraceOutbox bag({});
  for (uint32_t i = 0; i < 600; ++i) {
    const TraceOutbox::Attempt attempt = bag.enter(ticket(i % 2));
    bag.forward(attempt, static_cast<WorkerNumber>(i % 3), ShadowRay{}, Cursor{0});
    bag.add_credit(attempt, {}, 1);
  }
  int runs = 0;
  bag.take().for_each_run([&](WorkerNumber, const ferry::Run&) { ++runs; });
  EXPECT_EQ(runs, 2 * 3 + 2);
}

TEST(TraceOutbox, ARayForNoWorkerLosesItsAttemptAndNoOther) {
  TraceOutbox bag({});
  for (const uint32_t number : {1, 2}) bag.add_credit(bag.enter(ticket(number)), {}, 1);
  bag.forward(bag.enter(ticket(1)), kNoWorker, ShadowRay{}, Cursor{0});
  std::vector<RunKind> kinds;
  bag.take().for_each_run([&](WorkerNumber, const ferry::Run& run) { kinds.push_back(run.kind); });
  EXPECT_EQ(kinds, (std::vector{RunKind::kLost, RunKind::kResults}));
}

}  // namespace
}  // namespace ferry
