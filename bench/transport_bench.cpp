// What a message costs on loopback, in the CPU time of both its ends, and what a peer costs.

#include <benchmark/benchmark.h>
#include <malloc.h>

#include <deque>
#include <thread>

#include "net/tcp_transport.h"

namespace ferry {
namespace {

// One node, and peers to each of which it sends a message a round.
class Fan {
 public:
  Fan(int64_t peers, bool keyed)
      : options_{.key = keyed ? std::optional(draw_secret()) : std::nullopt} {
    hub_.listen({[](ByteView) {}, [](const Address&) { FERRY_ASSERT(false); }});
    while (std::ssize(peers_) < peers) {
      peers_.emplace_back(runtime_, HostPort{"127.0.0.1"}, "127.0.0.1", options_)
          .listen({[this](ByteView) {
            if (--awaited_ == 0) runtime_.stop();
          }});
    }
  }

  void run_round(size_t message_bytes) {
    for (const TcpTransport& peer : peers_) hub_.send(peer.address(), Bytes(message_bytes));
    awaited_ = peers_.size();
    runtime_.run();
  }

  void hang_up() {
    for (const TcpTransport& peer : peers_) hub_.disconnect(peer.address());
  }

 private:
  AsioRuntime runtime_{"bench", 1};
  const LinkOptions options_;
  TcpTransport hub_{runtime_, {"127.0.0.1"}, "127.0.0.1", options_};
  std::deque<TcpTransport> peers_;
  size_t awaited_ = 0;
};

void send_to_peers(benchmark::State& state) {
  Fan fan(state.range(0), state.range(2) != 0);
  const size_t heap_before = mallinfo2().uordblks;
  fan.run_round(0);
  state.counters["heap_per_link"] =
      static_cast<double>(mallinfo2().uordblks - heap_before) / static_cast<double>(state.range(0));
  for ([[maybe_unused]] const auto round : state) fan.run_round(state.range(1));
  state.SetItemsProcessed(state.iterations() * state.range(0));
  state.SetBytesProcessed(state.iterations() * state.range(0) * state.range(1));
}
BENCHMARK(send_to_peers)
    ->ArgNames({"peers", "bytes", "keyed"})
    ->ArgsProduct({{1, 400}, {64, 4 << 10, 64 << 10}, {0, 1}})
    ->ArgsProduct({{1}, {1 << 20}, {0, 1}});

void make_links(benchmark::State& state) {
  Fan fan(400, state.range(0) != 0);
  for ([[maybe_unused]] const auto round : state) {
    fan.run_round(0);
    fan.hang_up();
  }
  state.SetItemsProcessed(state.iterations() * 400);
}
BENCHMARK(make_links)->ArgName("keyed")->DenseRange(0, 1);

// A thousand nodes dial one at the same moment, as when a farm starts. They run on another thread,
// so the CPU time is the listener's alone, and the real time is how long the last of them waits.
void storm_of_handshakes(benchmark::State& state) {
  constexpr int kDiallers = 1000;
  const LinkOptions options{.key =
                                state.range(0) != 0 ? std::optional(draw_secret()) : std::nullopt};
  AsioRuntime own_loop("listener", 1);
  AsioRuntime other_loop("diallers", 1);
  TcpTransport hub(own_loop, {"127.0.0.1"}, "127.0.0.1", options);
  int awaited = 0;
  hub.listen({[&](ByteView) {
    if (--awaited == 0) own_loop.stop();
  }});
  std::deque<TcpTransport> diallers;
  while (diallers.size() < kDiallers) {
    diallers.emplace_back(other_loop, HostPort{"127.0.0.1"}, "127.0.0.1", options)
        .listen({[](ByteView) {}, [](const Address&) { FERRY_ASSERT(false); }});
  }
  std::thread others([&] { other_loop.run(); });
  for ([[maybe_unused]] const auto round : state) {
    awaited = kDiallers;
    other_loop.post([&] {
      for (TcpTransport& dialler : diallers) {
        dialler.disconnect(hub.address());
        dialler.send(hub.address(), {});
      }
    });
    own_loop.run();
  }
  other_loop.stop();
  others.join();
}
BENCHMARK(storm_of_handshakes)->ArgName("keyed")->DenseRange(0, 1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ferry
