#pragma once

#include <deque>
#include <map>

#include "net/link_sizes.h"
#include "simulator/network.h"

namespace ferry::simulator {

// What it costs a machine to get packets onto and off the network. The defaults were fitted
// to busy virtual machines whose traffic passes through a tunnel (journal/load-simulator.md).
struct PortCosts {
  uint32_t mtu = 60'000;
  double packet_microseconds = 25;  // With its share of the acknowledgements.
  double kilobyte_microseconds = 5.5;
  uint32_t queued_packets = 500;  // It drops any more.
};

// TCP under the simulated transport: packets, windows, drops and back-off. Each node's links are
// sized by the real transport's LinkSizes. All of a machine's packets, in and out, wait for one
// port. The packets that a link can send at one moment travel together, which keeps it cheap.
class PacketNetwork {
 public:
  // Of what has been sent from one machine to another.
  struct Counts {
    uint64_t bytes = 0;
    uint64_t packets = 0;
    uint64_t dropped_packets = 0;  // These are not among the others.
  };

  PacketNetwork(Timeline& timeline, Duration latency, const PortCosts& costs)
      : timeline_(timeline), latency_(latency), costs_(costs) {}

  void add_node(const Address& address, const std::string& machine, const LinkSizes& sizes);
  // Its packets take so many times as long.
  void slow_down(const std::string& machine, double factor) { ports_[machine].slowness = factor; }
  // See Network::make_wire.
  std::unique_ptr<Wire> connect(const Address& from, const Address& to, Wire::Handlers handlers);

  // Since the last call.
  Counts take_counts() { return std::exchange(counts_, {}); }

 private:
  class Connection;

  struct Port {
    std::deque<std::pair<Time, uint32_t>> queue;  // When each flight leaves, and its packets.
    uint32_t queued_packets = 0;
    double slowness = 1;
  };
  struct Node {
    Port* port = nullptr;
    LinkSizes sizes;
    size_t growth = 0;
  };
  struct Flight {
    uint64_t bytes = 0;
    uint64_t packet_bytes = 0;
    Time time;
  };

  // Cuts off the packets that are dropped, and adds the time that the rest take.
  void pass(Port& port, Flight& flight);
  Duration wait_at(const Port& port) const;

  Timeline& timeline_;
  const Duration latency_;
  const PortCosts costs_;
  std::map<std::string, Port> ports_;
  std::map<Address, Node> nodes_;
  Counts counts_;
};

}  // namespace ferry::simulator
