#include "worker/courier.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulator/network.h"

namespace ferry::simulator {
namespace {

constexpr size_t kMesh = kMaxWorkers;
constexpr size_t kGrid = 0;

// Couriers alone, in simulated time.
class Crew {
 public:
  struct Node {
    Node(Crew& crew, WorkerNumber number, size_t most_in_a_mesh)
        : process(crew.timeline_, crew.hardware_, 0, [](const std::string&) {}),
          transport(crew.timeline_, crew.network_, process, std::to_string(number)),
          endpoint(process, transport,
                   {.on_request = [](pb::Request, const Endpoint::Respond& reply) { reply({}); },
                    .on_batch =
                        [this](ByteView batch) {
                          ++messages;
                          courier.receive(batch);
                        },
                    .carry = [this](const Address& to,
                                    ByteView letter) { return courier.add(to, letter); }}),
          standing{.farm = 1, .number = number},
          courier(process, endpoint, standing, {8 * kMegabyte, 1, most_in_a_mesh},
                  [this](const Run& run) { bytes_from[run.ticket.home] += run.records.size(); }) {}

    Process process;
    SimulatedTransport transport;
    Endpoint endpoint;
    Standing standing;
    Courier courier;
    std::map<WorkerNumber, size_t> bytes_from;
    size_t messages = 0;
  };

  Crew(WorkerNumber size, size_t most_in_a_mesh) {
    for (WorkerNumber number = 0; number < size; ++number)
      nodes.emplace_back(*this, number, most_in_a_mesh);
    for (Node& node : nodes) {
      for (WorkerNumber peer = 0; peer < size; ++peer)
        node.standing.crew[peer] = {std::to_string(peer)};
      node.courier.on_crew_change();
    }
  }

  void send(WorkerNumber from, WorkerNumber to, size_t bytes) {
    if (from != to) nodes[from].courier.add(to, {{.home = from}, RunKind::kRays, Bytes(bytes)});
  }
  void pass(Duration time) {
    bool is_over = false;
    timeline_.after(time, [&] { is_over = true; });
    while (!is_over) timeline_.step();
  }
  // Worker 0 and each of the others send one another a ray every 2 ms.
  void talk_with_the_first(Duration time) {
    for (; time > 0ms; time -= 2ms) {
      for (WorkerNumber peer = 1; peer < static_cast<WorkerNumber>(nodes.size()); ++peer) {
        send(peer, 0, 50);
        send(0, peer, 50);
      }
      pass(2ms);
    }
  }
  void set_latency(Duration latency) { network_.latency = latency; }
  void lose(WorkerNumber lost) {
    network_.powered_off.insert(std::to_string(lost));
    for (Node& node : nodes) {
      node.standing.crew.erase(lost);
      node.endpoint.hang_up(std::to_string(lost));
      node.courier.on_crew_change();
    }
  }

 private:
  Timeline timeline_{1, false};
  Hardware hardware_;
  Network network_;

 public:
  std::deque<Node> nodes;
};

TEST(Courier, DeliversEveryRunOnceOverFewLinksWhateverTheShapeOfTheGrid) {
  for (const WorkerNumber size : std::initializer_list<WorkerNumber>{2, 3, 7, 25, 26, 95}) {
    Crew crew(size, kGrid);
    for (WorkerNumber from = 0; from < size; ++from) {
      for (WorkerNumber to = 0; to < size; ++to) crew.send(from, to, 50 + from);
    }
    crew.pass(1s);
    for (const Crew::Node& node : crew.nodes) {
      EXPECT_EQ(node.bytes_from.size(), size - 1);
      for (const auto& [from, bytes] : node.bytes_from) EXPECT_EQ(bytes, 50 + from);
      EXPECT_LE(node.courier.messages_sent(), 5 * std::sqrt(size));
    }
  }
}

TEST(Courier, IdleSendersDoNotSwampABusyReceiver) {
  for (const size_t most_in_a_mesh : {kMesh, kGrid}) {
    Crew crew(64, most_in_a_mesh);
    Crew::Node& busy = crew.nodes[0];
    busy.courier.set_idle(false);
    crew.talk_with_the_first(500ms);
    busy.messages = 0;
    const uint64_t sent = busy.courier.messages_sent();
    crew.talk_with_the_first(1s);
    EXPECT_LE(busy.messages, 500);
    EXPECT_LE(busy.courier.messages_sent() - sent, 500);
    EXPECT_GE(busy.messages, 200);
  }
}

TEST(Courier, HurriesAgainOnceTheReceiverIsIdleEvenIfItHasNothingToSend) {
  Crew crew(64, kMesh);
  crew.nodes[0].courier.set_idle(false);
  crew.talk_with_the_first(500ms);
  crew.nodes[0].courier.set_idle(true);
  for (int round = 0; round < 10; ++round) {
    const size_t before = crew.nodes[0].bytes_from[1];
    crew.send(1, 0, 50);
    crew.pass(50ms);
    EXPECT_TRUE(round < 5 || crew.nodes[0].bytes_from[1] == before + 50) << round;
  }
}

TEST(Courier, SendsLessOftenWhileRoundTripsAreLongEvenIfAllAreIdle) {
  Crew crew(4, kMesh);
  const auto messages_a_second = [&](Duration latency) {
    crew.set_latency(latency);
    crew.talk_with_the_first(10s);
    crew.nodes[0].messages = 0;
    crew.talk_with_the_first(1s);
    return crew.nodes[0].messages;
  };
  EXPECT_LT(messages_a_second(20ms), 30);
  EXPECT_GT(messages_a_second(100us), 600);
}

TEST(Courier, AnIdleWorkerWithSlackKeepsItsBatchesLarge) {
  Crew crew(2, kMesh);
  crew.nodes[0].courier.set_slack(200ms);
  for (int round = 0; round < 100; ++round) {
    crew.send(0, 1, 50);
    crew.pass(10ms);
  }
  EXPECT_LE(crew.nodes[0].courier.messages_sent(), 6);
  EXPECT_GE(crew.nodes[1].bytes_from[0], 70 * 50);
}

TEST(Courier, AHeavyParcelSkipsItsRelay) {
  Crew crew(9, kGrid);
  crew.send(0, 4, 20'000);
  crew.pass(1s);
  EXPECT_EQ(crew.nodes[4].bytes_from[0], 20'000);
  EXPECT_EQ(crew.nodes[1].messages, 0);
  crew.send(0, 4, 50);
  crew.pass(1s);
  EXPECT_EQ(crew.nodes[4].bytes_from[0], 20'050);
  EXPECT_EQ(crew.nodes[1].messages, 1);
}

TEST(Courier, FailsCallsAtOnceWhenARelayIsLostAndThenGoesRoundIt) {
  Crew crew(9, kGrid);
  std::vector<bool> answered;
  const auto call = [&] {
    crew.nodes[0].endpoint.call_in_batch(
        "4", {}, 1h, [&](const pb::Response& reply) { answered.push_back(reply.error().empty()); });
  };
  for (const WorkerNumber corner : std::initializer_list<WorkerNumber>{1, 3}) {
    call();
    crew.lose(corner);
    crew.pass(1s);
    call();
    crew.pass(1s);
  }
  EXPECT_EQ(answered, (std::vector{false, true, false, true}));
}

}  // namespace
}  // namespace ferry::simulator
