#include "worker/flow/batch_router.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulator/network.h"

namespace ferry::simulator {
namespace {

constexpr bool kMesh = false;
constexpr bool kGrid = true;

// BatchRouters alone, in simulated time.
class LiveWorkers {
 public:
  struct Node {
    Node(LiveWorkers& live_workers, WorkerNumber number, uint32_t columns)
        : process(live_workers.timeline_, live_workers.hardware_, 0, [](const std::string&) {}),
          transport(live_workers.timeline_, live_workers.network_, process, std::to_string(number)),
          endpoint(process, transport,
                   {.on_request =
                        [this](pb::Request, const Endpoint::Respond& reply) {
                          ++calls_heard;
                          if (answer_time == 0s) return reply({});
                          process.after(answer_time, [reply] { reply({}); });
                        },
                    .on_batch =
                        [this](ByteView batch) {
                          ++messages;
                          router.receive(batch);
                        },
                    .on_broken = [this](const Address& peer) { router.on_broken(peer); },
                    .carry = [this](const Address& to, ByteView letter,
                                    bool is_urgent) { return router.add(to, letter, is_urgent); }}),
          cluster{.farm = 1, .number = number, .lineup = {1}},
          router(process, endpoint, cluster, {8 * kMegabyte, 1, columns}, [this](const Run& run) {
            bytes_from[run.ticket.home] += run.records.size();
            loss_reports += run.kind == RunKind::kSomethingLost ? 1 : 0;
          }) {}

    Process process;
    SimulatedTransport transport;
    Endpoint endpoint;
    ClusterView cluster;
    BatchRouter router;
    std::map<WorkerNumber, size_t> bytes_from;
    size_t messages = 0;
    int loss_reports = 0;
    int calls_heard = 0;
    Duration answer_time{};
  };

  LiveWorkers(WorkerNumber size, bool is_grid) {
    for (WorkerNumber number = 0; number < size; ++number)
      nodes.emplace_back(*this, number,
                         is_grid ? static_cast<uint32_t>(std::ceil(std::sqrt(size))) : size);
    std::map<WorkerNumber, ClusterView::Peer> peers;
    for (WorkerNumber peer = 0; peer < size; ++peer) peers[peer] = {std::to_string(peer)};
    for (Node& node : nodes) {
      node.cluster.set_live_workers(peers);
      node.router.on_live_workers_change();
    }
  }

  void send(WorkerNumber from, WorkerNumber to, size_t bytes) {
    if (from != to)
      nodes[from].router.add(to, {{.age = age, .home = from}, RunKind::kRays, Bytes(bytes)});
  }
  void call(WorkerNumber from, WorkerNumber to) {
    nodes[from].endpoint.call_in_batch(
        std::to_string(to), {}, 1h, [] { return true; },
        [this](const pb::Response& reply) { errors.push_back(reply.error()); });
  }
  void pass(Duration time) { timeline_.run_for(time); }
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
  Network& network() { return network_; }
  // The links to and from that worker take `delay`, and the others a millisecond.
  void congest(WorkerNumber worker, Duration delay) {
    struct SlowWire : Wire {
      SlowWire(Timeline& its_timeline, Duration its_delay, Handlers its_handlers)
          : timeline(its_timeline), delay(its_delay), handlers(std::move(its_handlers)) {}
      void send(size_t) override { timeline.after(delay, lifetime.guard(handlers.on_arrival)); }
      Timeline& timeline;
      Duration delay;
      Handlers handlers;
      Lifetime lifetime;
    };
    network_.make_wire = [this, slow = std::to_string(worker), delay](
                             const Address& from, const Address& to, Wire::Handlers handlers) {
      return std::make_unique<SlowWire>(timeline_, from == slow || to == slow ? delay : 1ms,
                                        std::move(handlers));
    };
  }
  void talk_with_all(Duration time) {
    for (const auto size = static_cast<WorkerNumber>(nodes.size()); time > 0ms; time -= 20ms) {
      for (WorkerNumber from = 0; from < size; ++from) {
        for (WorkerNumber to = 0; to < size; ++to) send(from, to, 1);
      }
      pass(20ms);
    }
  }
  void set_latency(Duration latency) { network_.latency = latency; }
  void lose(WorkerNumber lost) {
    network_.powered_off.insert(std::to_string(lost));
    auto peers = nodes.front().cluster.live_workers;
    peers.erase(lost);
    for (Node& node : nodes) {
      node.cluster.set_live_workers(peers);
      node.endpoint.hang_up(std::to_string(lost));
      node.router.on_live_workers_change();
    }
  }

 private:
  Timeline timeline_{1, false};
  Hardware hardware_;
  Network network_;

 public:
  uint16_t age = kAgesInAPass;  // Of the rays that `send` makes. Zero is the first pass.
  std::deque<Node> nodes;
  std::vector<std::string> errors;  // Of the calls that have ended, and empty for an answer.
};

void expect_delivery_over_few_links(uint16_t age) {
  for (const WorkerNumber size : std::initializer_list<WorkerNumber>{2, 3, 7, 25, 26, 95}) {
    LiveWorkers live_workers(size, kGrid);
    live_workers.age = age;
    for (WorkerNumber from = 0; from < size; ++from) {
      for (WorkerNumber to = 0; to < size; ++to) live_workers.send(from, to, 50 + from);
    }
    live_workers.pass(1s);
    for (const LiveWorkers::Node& node : live_workers.nodes) {
      EXPECT_EQ(node.bytes_from.size(), size - 1);
      for (const auto& [from, bytes] : node.bytes_from) EXPECT_EQ(bytes, 50 + from);
      EXPECT_LE(node.router.messages_sent(), 5 * std::sqrt(size));
    }
  }
}

TEST(BatchRouter, DeliversEveryRunOnceOverFewLinksWhateverTheShapeOfTheGrid) {
  expect_delivery_over_few_links(0);
  expect_delivery_over_few_links(kAgesInAPass);
}

TEST(BatchRouter, ParcelsGoRoundACongestedRelay) {
  LiveWorkers live_workers(100, kGrid);
  live_workers.congest(1, 200ms);  // The usual corner between 0 and 11.
  for (LiveWorkers::Node& node : live_workers.nodes) node.router.set_activity(false, true);
  live_workers.talk_with_all(3s);
  EXPECT_GT(live_workers.nodes[1].router.congestion(), 2);
  EXPECT_EQ(live_workers.nodes[0].router.congestion(), 1);

  live_workers.send(0, 11, 100'000);
  live_workers.pass(100ms);
  EXPECT_GE(live_workers.nodes[11].bytes_from[0], 100'000);
}

TEST(BatchRouter, AnUrgentRunOvertakesOnBusyWorkersAndTheOthersStayBatched) {
  constexpr uint32_t kDraft = 7;
  LiveWorkers live_workers(25, kGrid);
  for (LiveWorkers::Node& node : live_workers.nodes) {
    node.router.set_activity(false, false);
    node.router.set_urgent_jobs(std::array{kDraft}, true);
  }
  const auto talk = [&](Duration time) {
    for (; time > 0ms; time -= 2ms) {
      for (WorkerNumber from = 0; from < 25; ++from) {
        for (WorkerNumber to = 0; to < 25; ++to) live_workers.send(from, to, 1);
      }
      live_workers.pass(2ms);
    }
  };
  talk(200ms);
  BatchRouter& sender = live_workers.nodes[0].router;
  const uint64_t sent = sender.messages_sent();
  // The last worker shares neither row nor column with the first, so a relay must hurry too.
  for (WorkerNumber mark = 100; mark < 110; ++mark) {
    sender.add(24, {{.job = kDraft, .age = kAgesInAPass, .home = mark}, RunKind::kRays, Bytes(50)});
    talk(20ms);
    EXPECT_EQ(live_workers.nodes[24].bytes_from[mark], 50);
  }
  EXPECT_LE(sender.messages_sent() - sent, 10 + 8);
}

TEST(BatchRouter, TheLastRaysAndCallsOfAFirstPassDoNotWaitOnBusyWorkers) {
  LiveWorkers live_workers(25, kGrid);
  for (LiveWorkers::Node& node : live_workers.nodes) node.router.set_activity(false, false);
  live_workers.talk_with_all(200ms);
  int answers = 0;
  for (WorkerNumber mark = 100; mark < 110; ++mark) {
    live_workers.nodes[0].router.add(24, {{.home = mark}, RunKind::kRays, Bytes(50)});
    live_workers.nodes[0].endpoint.call_in_batch(
        "24", {}, 1h, [] { return true; }, [&](const pb::Response&) { ++answers; }, true);
    live_workers.talk_with_all(20ms);
    EXPECT_EQ(live_workers.nodes[24].bytes_from[mark], 50);
    EXPECT_EQ(answers, mark - 99);
  }
}

TEST(BatchRouter, AWholeFirstPassIsStillBatched) {
  LiveWorkers live_workers(64, kMesh);
  for (LiveWorkers::Node& node : live_workers.nodes) node.router.set_activity(false, false);
  for (int step = 0; step < 500; ++step) {
    for (WorkerNumber to = 1; to < 64; ++to)
      live_workers.nodes[0].router.add(to, {{}, RunKind::kRays, Bytes(50)});
    live_workers.pass(2ms);
  }
  EXPECT_LE(live_workers.nodes[0].router.messages_sent(), 2000);
}

void expect_no_swamping(uint16_t age, size_t most_a_second) {
  for (const bool is_grid : {kMesh, kGrid}) {
    LiveWorkers live_workers(64, is_grid);
    live_workers.age = age;
    LiveWorkers::Node& busy = live_workers.nodes[0];
    busy.router.set_activity(false, true);
    live_workers.talk_with_the_first(500ms);
    busy.messages = 0;
    const uint64_t sent = busy.router.messages_sent();
    live_workers.talk_with_the_first(1s);
    EXPECT_LE(busy.messages, most_a_second);
    EXPECT_LE(busy.router.messages_sent() - sent, most_a_second);
    EXPECT_GE(busy.messages, 200);
  }
}

TEST(BatchRouter, IdleSendersDoNotSwampABusyReceiver) { expect_no_swamping(kAgesInAPass, 500); }

// A first pass has twice the rate of a hurry.
TEST(BatchRouter, NorDoTheirFirstPasses) { expect_no_swamping(0, 900); }

TEST(BatchRouter, HurriesAgainOnceTheReceiverIsIdleEvenIfItHasNothingToSend) {
  LiveWorkers live_workers(64, kMesh);
  live_workers.nodes[0].router.set_activity(false, true);
  live_workers.talk_with_the_first(500ms);
  live_workers.nodes[0].router.set_activity(true, true);
  for (int round = 0; round < 10; ++round) {
    const size_t before = live_workers.nodes[0].bytes_from[1];
    live_workers.send(1, 0, 50);
    live_workers.pass(100ms);  // Busy, it would allow each link a batch in 158 ms.
    EXPECT_TRUE(round < 3 || live_workers.nodes[0].bytes_from[1] == before + 50) << round;
  }
}

TEST(BatchRouter, SendsLessOftenWhileRoundTripsAreLongEvenIfAllAreIdle) {
  LiveWorkers live_workers(4, kMesh);
  const auto messages_a_second = [&](Duration latency) {
    live_workers.set_latency(latency);
    live_workers.talk_with_the_first(10s);
    live_workers.nodes[0].messages = 0;
    live_workers.talk_with_the_first(1s);
    return live_workers.nodes[0].messages;
  };
  EXPECT_LT(messages_a_second(20ms), 30);
  EXPECT_GT(messages_a_second(100us), 600);
}

TEST(BatchRouter, ABusyWorkerThatIsInNoHurrySendsLargeBatches) {
  LiveWorkers live_workers(2, kMesh);
  live_workers.nodes[0].router.set_activity(false, false);
  live_workers.pass(100ms);
  for (int round = 0; round < 100; ++round) {
    live_workers.send(0, 1, 50);
    live_workers.pass(10ms);
  }
  EXPECT_LE(live_workers.nodes[0].router.messages_sent(), 6);
  EXPECT_GE(live_workers.nodes[1].bytes_from[0], 70 * 50);
}

TEST(BatchRouter, EveryHomeHearsOfABrokenLink) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.network().resetting = {"0"};
  live_workers.send(0, 4, 50);
  live_workers.pass(50ms);
  live_workers.network().resetting.clear();
  live_workers.pass(1s);
  EXPECT_EQ(live_workers.nodes[4].bytes_from[0], 0);
  for (const LiveWorkers::Node& node : live_workers.nodes) EXPECT_EQ(node.loss_reports, 1);
}

TEST(BatchRouter, AHomeHearsOfWhatAStalledRelayDrops) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.network().cuts[0] = {{"1"}, {"4"}};
  live_workers.nodes[1].transport.send("4", Bytes(20 * kMegabyte));
  live_workers.send(0, 4, 50);
  live_workers.pass(1s);
  EXPECT_EQ(live_workers.nodes[0].loss_reports, 1);
}

TEST(BatchRouter, AHomeHearsOfRaysForAWorkerThatIsGone) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.lose(4);
  live_workers.send(0, 4, 50);
  live_workers.pass(1s);
  EXPECT_EQ(live_workers.nodes[8].loss_reports, 1);
}

TEST(BatchRouter, ACallThatWasLostIsRepeatedLongBeforeItsTimeout) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.network().resetting = {"1"};
  live_workers.call(0, 4);
  live_workers.pass(50ms);
  live_workers.network().resetting.clear();
  live_workers.pass(2s);
  EXPECT_EQ(live_workers.errors, std::vector<std::string>{""});
}

TEST(BatchRouter, ASlowCallOutlastsReportsOfLossesAndIsSeldomRepeated) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.nodes[4].answer_time = 1min;
  const auto copies_of_a_call = [&] {
    live_workers.nodes[4].calls_heard = 0;
    live_workers.call(0, 4);
    for (int report = 0; report < 310; ++report) {
      live_workers.nodes[8].router.report_loss();
      live_workers.pass(200ms);
    }
    return live_workers.nodes[4].calls_heard;
  };
  EXPECT_LE(copies_of_a_call(), 7);
  EXPECT_EQ(live_workers.errors, std::vector<std::string>{""});
  for (int call = 0; call < 8; ++call) copies_of_a_call();
  EXPECT_EQ(copies_of_a_call(), 1);
}

TEST(BatchRouter, OnlyAParcelThatIsSentAtOnceSkipsItsRelay) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.send(0, 4, 50);
  live_workers.nodes[0].router.send_at_once(4);
  live_workers.pass(1s);
  EXPECT_EQ(live_workers.nodes[4].bytes_from[0], 50);
  EXPECT_EQ(live_workers.nodes[1].messages, 0);
  live_workers.send(0, 4, 20'000);
  live_workers.pass(1s);
  EXPECT_EQ(live_workers.nodes[4].bytes_from[0], 20'050);
  EXPECT_EQ(live_workers.nodes[1].messages, 1);
}

TEST(BatchRouter, RepeatsCallsAtOnceWhenARelayIsLostAndGoesRoundIt) {
  LiveWorkers live_workers(9, kGrid);
  std::vector<std::string> expected;
  for (const WorkerNumber corner : std::initializer_list<WorkerNumber>{1, 3}) {
    for (const bool is_lost_meanwhile : {true, false}) {
      live_workers.call(0, 4);
      if (is_lost_meanwhile) live_workers.lose(corner);
      live_workers.pass(1s);
      expected.emplace_back();
      EXPECT_EQ(live_workers.errors, expected);
    }
  }
}

TEST(BatchRouter, FailsACallAtOnceWhenItsPeerIsLost) {
  LiveWorkers live_workers(9, kGrid);
  live_workers.call(0, 4);
  live_workers.lose(4);
  live_workers.pass(1ms);
  EXPECT_EQ(live_workers.errors, std::vector<std::string>{"4 is down"});
}

}  // namespace
}  // namespace ferry::simulator
