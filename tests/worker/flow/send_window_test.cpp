#include "worker/flow/send_window.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

const Instant kStart(24h);

// Offers more rays than fit, and has the probe echoed. Gives the number that went.
uint64_t round_trip(SendWindow& window, QueueLength queue) {
  const SendWindow::Grant grant = window.take(1'000'000, kStart);
  window.hear_echo(grant.probe.value(), queue);
  return grant.rays;
}

TEST(SendWindow, ASilentPeerGetsOneWindowAndAProbeEachSecond) {
  SendWindow window(100);
  uint64_t rays = 0;
  int probes = 0;
  for (Duration time = 0s; time < 10s; time += 10ms) {
    const SendWindow::Grant grant = window.take(200, kStart + time);
    rays += grant.rays;
    probes += grant.probe ? 1 : 0;
  }
  EXPECT_EQ(rays, 100);
  EXPECT_EQ(probes, 10);
}

TEST(SendWindow, ALaterEchoMakesUpForOneThatWasLost) {
  SendWindow window(100);
  window.take(200, kStart);
  window.hear_echo(window.take(200, kStart + 1s).probe.value(), QueueLength::kMiddling);
  EXPECT_EQ(window.take(200, kStart + 1s).rays, 120);
}

TEST(SendWindow, FollowsThePeersQueue) {
  SendWindow window(100);
  EXPECT_EQ(round_trip(window, QueueLength::kShort), 100);
  EXPECT_EQ(round_trip(window, QueueLength::kMiddling), 400);
  EXPECT_EQ(round_trip(window, QueueLength::kLong), 480);
  EXPECT_EQ(round_trip(window, QueueLength::kLong), 240);
  for (int i = 0; i < 20; ++i) EXPECT_GT(round_trip(window, QueueLength::kLong), 0);
  EXPECT_FALSE(window.take(1000, kStart).is_urgent);
}

TEST(SendWindow, DoesNotGrowWhileItHoldsNothingBack) {
  SendWindow window(100);
  for (int i = 0; i < 50; ++i) {
    const SendWindow::Grant grant = window.take(10, kStart);
    EXPECT_FALSE(grant.is_urgent);
    if (grant.probe) window.hear_echo(*grant.probe, QueueLength::kShort);
  }
  EXPECT_EQ(round_trip(window, QueueLength::kShort), 100);
}

}  // namespace
}  // namespace ferry
