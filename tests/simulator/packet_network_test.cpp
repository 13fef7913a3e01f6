#include "simulator/load/packet_network.h"

#include <gtest/gtest.h>

namespace ferry::simulator {
namespace {

constexpr Duration kLatency = 500us;
const LinkSizes kLarge = LinkSizes::of_worker(400 * kMegabyte);

// Each of `senders` machines sends so many bytes to one more.
struct Transfer {
  Transfer(const LinkSizes& receiver, int senders, size_t bytes, const PortCosts& costs = {}) {
    Timeline timeline(1, false);
    PacketNetwork network(timeline, kLatency, costs);
    network.add_node("receiver", "receiver", receiver);
    std::vector<std::unique_ptr<Wire>> wires;
    for (int i = 0; i < senders; ++i) {
      const std::string name = std::to_string(i);
      network.add_node(name, name, kLarge);
      wires.push_back(network.connect(name, "receiver", {[&] { ++arrived; }, [&] { ++stalled; }}));
      wires.back()->send(bytes);
    }
    while (arrived + stalled < senders) timeline.step();
    time = seconds(timeline.now());
    counts = network.take_counts();
  }

  int arrived = 0;
  int stalled = 0;
  double time = 0;
  PacketNetwork::Counts counts;
};

LinkSizes fixed_at(int buffer_bytes, int packet_bytes) {
  return {.incoming = {buffer_bytes, packet_bytes}, .grown_bytes = buffer_bytes};
}

TEST(PacketNetwork, ALinkCarriesOneWindowInARoundTrip) {
  const Transfer transfer(fixed_at(4096, 2048), 1, kMegabyte,
                          {.packet_microseconds = 0, .kilobyte_microseconds = 0});
  EXPECT_NEAR(transfer.time, 256 * 2 * seconds(kLatency), 0.003);
  EXPECT_EQ(transfer.counts.packets, 512);
}

TEST(PacketNetwork, ABusyPortTakesItsTimeForEachPacketAndEachByte) {
  const PortCosts costs;
  for (const int packet : {2048, 32768}) {
    const Transfer transfer(fixed_at(65536, packet), 8, 8 * kMegabyte);
    const double microseconds = 64.0 * kMegabyte / packet * costs.packet_microseconds +
                                64 * 1024 * costs.kilobyte_microseconds;
    EXPECT_NEAR(transfer.time * 1e6 / microseconds, 1.05, 0.05) << packet;
    EXPECT_EQ(transfer.counts.dropped_packets, 0);
  }
}

TEST(PacketNetwork, WhatAFullPortDropsIsSentAgainAfterATimeout) {
  const Transfer transfer(kLarge, 20, 1000, {.queued_packets = 10});
  EXPECT_EQ(transfer.arrived, 20);
  EXPECT_EQ(transfer.counts.dropped_packets, 10);
  EXPECT_NEAR(transfer.time, 0.2, 0.01);
}

TEST(PacketNetwork, ALinkThatGetsNothingThroughIsGivenUp) {
  const Transfer transfer(kLarge, 1, 1000, {.queued_packets = 0});
  EXPECT_EQ(transfer.stalled, 1);
  EXPECT_NEAR(transfer.time, seconds(Wire::kPatience), 0.01);
}

TEST(PacketNetwork, ASmallWorkersPacketsGrowAsFarAsItsSizesAllow) {
  const LinkSizes small = LinkSizes::of_worker(8 * kMegabyte);
  const Transfer transfer(small, 1, 4 * kMegabyte);
  EXPECT_NEAR(transfer.counts.bytes / transfer.counts.packets, *small.incoming.packet_bytes, 100);
}

}  // namespace
}  // namespace ferry::simulator
