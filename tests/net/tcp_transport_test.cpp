#include "net/tcp_transport.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/resource.h>
#include <unistd.h>

#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "base/system/file.h"
#include "cli/ops/port_blocks.h"
#include "net/dialler.h"
#include "net/framing.h"
#include "net/listener.h"
#include "store/byte_stream.h"
#include "support/noise.h"
#include "support/real_loop.h"
#include "support/stranger.h"

namespace ferry::testing {
namespace {

using ::testing::ElementsAre;

struct Node {
  explicit Node(AsioRuntime& runtime, uint16_t port = 0, const LinkOptions& options = {})
      : transport(runtime, {"127.0.0.1", port}, "127.0.0.1", options) {}

  Node& listening() {
    transport.listen({[this](ByteView got) { received.emplace_back(got.begin(), got.end()); },
                      [this](const Address& to) { broken.push_back(to); }});
    return *this;
  }
  const Address& address() const { return transport.address(); }
  uint16_t port() const { return HostPort::parse(address()).port; }

  TcpTransport transport;
  std::vector<Bytes> received;
  std::vector<Address> broken;
};

// As if its machine had lost power: every packet for it is dropped, and nothing is reset.
void deafen(const File& socket) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  EXPECT_EQ(setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter)),
            0);
}

class TcpTransportTest : public ::testing::Test {
 protected:
  TcpTransportTest() { sender.listening(); }

  bool delivers(const Address& to, Node& receiver) {
    receiver.received.clear();
    sender.transport.send(to, noise(10));
    return run_until(runtime, [&] { return receiver.received == std::vector<Bytes>{noise(10)}; });
  }
  bool breaks(size_t times = 1) {
    return run_until(runtime, [&] { return sender.broken.size() >= times; });
  }

  AsioRuntime runtime{"test", 1};
  Node sender{runtime};
};

TEST_F(TcpTransportTest, AProbeFindsAProcessThatIsBusyButNotOneThatIsGone) {
  const auto is_there = [&](const Address& to) {
    std::optional<bool> answer;
    sender.transport.probe(to, [&](bool found) { answer = found; });
    EXPECT_TRUE(run_until(runtime, [&] { return answer.has_value(); }));
    return answer.value_or(false);
  };
  std::optional<Node> busy(std::in_place, runtime);  // It never accepts a connection.
  const Address address = busy->address();
  EXPECT_TRUE(is_there(address));
  busy.reset();
  EXPECT_FALSE(is_there(address));

  asio::ip::tcp::acceptor off(runtime.loop(), {asio::ip::address_v4::loopback(), 0});
  deafen(File({}, dup(off.native_handle())));
  EXPECT_FALSE(is_there(fmt::format("127.0.0.1:{}", off.local_endpoint().port())));
}

TEST_F(TcpTransportTest, QuietlyClosesUnusedLinksBeyondThoseThatItKeeps) {
  const auto open_files = [] {
    return static_cast<size_t>(
        std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}));
  };
  std::deque<Node> peers;
  while (peers.size() < Dialler::kLinksKeptOpen + 20) peers.emplace_back(runtime).listening();
  const size_t without_links = open_files();
  for (Node& peer : peers) ASSERT_TRUE(delivers(peer.address(), peer));
  EXPECT_TRUE(run_until(
      runtime, [&] { return open_files() == without_links + 2 * Dialler::kLinksKeptOpen; }));
  for (Node& peer : peers) EXPECT_TRUE(delivers(peer.address(), peer));
  EXPECT_THAT(sender.broken, ElementsAre());
}

TEST_F(TcpTransportTest, DeliversMessagesOfEverySizeInOrderAndCountsItsBacklog) {
  Node receiver(runtime);
  receiver.listening();
  std::vector<Bytes> messages{{}, noise(Transport::kMaxMessageBytes)};
  for (size_t i = 0; i < 1000; ++i) messages.push_back(noise(hash_of(i) % (2 << i % 18), i));
  size_t bytes = 0;
  for (const Bytes& message : messages) {
    sender.transport.send(receiver.address(), message);
    bytes += message.size();
  }
  EXPECT_EQ(sender.transport.backlog(), bytes);
  EXPECT_EQ(sender.transport.backlog(receiver.address()), bytes);
  EXPECT_EQ(sender.transport.backlog(sender.address()), 0);

  ASSERT_TRUE(run_until(runtime, [&] { return receiver.received.size() == messages.size(); }));
  EXPECT_TRUE(receiver.received == messages);
  EXPECT_EQ(sender.transport.backlog(), 0);
  EXPECT_TRUE(sender.broken.empty());
}

TEST_F(TcpTransportTest, FindsAPeerByName) {
  Node receiver(runtime);
  EXPECT_TRUE(delivers(fmt::format("localhost:{}", receiver.port()), receiver.listening()));
}

TEST_F(TcpTransportTest, ReportsEverySendThatItDropsButNotFromInsideIt) {
  const PortBlocks ports(1, {});
  for (const Address& nowhere : {fmt::format("127.0.0.1:{}", ports.port(0)), Address("nonsense")}) {
    sender.broken.clear();
    for (size_t times = 1; times <= 3; ++times) {
      sender.transport.send(nowhere, noise(10));
      EXPECT_EQ(sender.broken.size(), times - 1);
      ASSERT_TRUE(breaks(times));
      EXPECT_EQ(sender.broken.back(), nowhere);
      EXPECT_EQ(sender.transport.backlog(), 0);
    }
  }
}

TEST_F(TcpTransportTest, TheFirstMessageAfterAPeersRestartArrives) {
  const PortBlocks ports(1, {});
  std::optional<Node> receiver(std::in_place, runtime, ports.port(0));
  ASSERT_TRUE(delivers(receiver->address(), receiver->listening()));
  receiver.emplace(runtime, ports.port(0));
  ASSERT_TRUE(breaks());
  EXPECT_TRUE(delivers(receiver->address(), receiver->listening()));
  EXPECT_THAT(sender.broken, ElementsAre(receiver->address()));
}

TEST_F(TcpTransportTest, GivesUpOnAPeerThatStopsReadingAndReachesItOnceItReads) {
  Node paused(runtime);
  sender.transport.send(paused.address(), Bytes(8 * kMegabyte));
  ASSERT_TRUE(breaks());
  EXPECT_EQ(sender.transport.backlog(), 0);
  EXPECT_TRUE(delivers(paused.address(), paused.listening()));
}

TEST_F(TcpTransportTest, CountsEachLateMessageOnceAndThenTheBrokenLink) {
  Node paused(runtime);
  sender.transport.send(paused.address(), noise(10));  // The peer's kernel takes this one.
  for (int i = 0; i < 3; ++i) sender.transport.send(paused.address(), Bytes(kMegabyte));
  const Instant start = runtime.now();
  ASSERT_TRUE(run_until(runtime, [&] { return sender.transport.troubles().late_messages > 0; }));
  EXPECT_GT(runtime.now() - start, 900ms);
  EXPECT_EQ(sender.transport.troubles().broken_links, 0);
  ASSERT_TRUE(breaks());
  const LinkTroubles troubles = sender.transport.troubles();
  EXPECT_EQ(troubles.late_messages, 3);
  EXPECT_EQ(troubles.broken_links, 1);
  EXPECT_EQ(troubles.failed_dials, 0);
}

TEST_F(TcpTransportTest, ALinkWhosePeerDoesNotReadIsNotCongested) {
  Node paused(runtime);
  for (int i = 0; i < 3; ++i) sender.transport.send(paused.address(), Bytes(kMegabyte));
  ASSERT_TRUE(run_until(runtime, [&] { return sender.transport.troubles().late_messages > 0; }));
  EXPECT_TRUE(run_until(runtime, [&] { return sender.transport.sample_links().empty(); }));
  EXPECT_EQ(sender.transport.troubles().broken_links, 0);
}

TEST_F(TcpTransportTest, TellsALinkThatWasClosedFromOneThatCouldNotBeMade) {
  auto receiver = std::make_unique<Node>(runtime);
  const Address address = receiver->address();
  ASSERT_TRUE(delivers(address, receiver->listening()));
  receiver.reset();
  ASSERT_TRUE(breaks());
  sender.transport.send("no port", noise(10));
  ASSERT_TRUE(breaks(2));
  EXPECT_EQ(sender.transport.troubles().broken_links, 1);
  EXPECT_EQ(sender.transport.troubles().failed_dials, 1);
}

TEST_F(TcpTransportTest, KeepsItsLinkToAPeerThatReadsSlowlyThroughASmallWindow) {
  Node small(runtime, 0, {.socket_bytes = 8 * kMegabyte});
  Acceptor acceptor(runtime.loop(), {"127.0.0.1", 0}, LinkSizes::End{4 << 10, 2 << 10});
  std::optional<asio::ip::tcp::socket> connection;
  acceptor.open({[&](asio::ip::tcp::socket socket, const std::string&) {
    connection.emplace(std::move(socket));
  }});
  small.listening().transport.send(fmt::format("127.0.0.1:{}", acceptor.port()), Bytes(kMegabyte));
  ASSERT_TRUE(run_until(runtime, [&] { return connection.has_value(); }));
  Bytes buffer(64 * kKilobyte);
  for (int reads = 0; reads < 14; ++reads) {
    run_for(runtime, 500ms);
    recv(connection->native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  }
  EXPECT_THAT(small.broken, ElementsAre());
}

TEST_F(TcpTransportTest, IsSendingUntilThePeersMachineHasEverything) {
  Acceptor acceptor(runtime.loop(), {"127.0.0.1", 0}, LinkSizes::End{4 << 10, 2 << 10});
  std::optional<asio::ip::tcp::socket> connection;
  acceptor.open({[&](asio::ip::tcp::socket socket, const std::string&) {
    connection.emplace(std::move(socket));
  }});
  const Address peer = fmt::format("127.0.0.1:{}", acceptor.port());
  Bytes buffer(64 * kKilobyte);
  const auto read_until = [&](const std::function<bool()>& condition) {
    return run_until(runtime, [&] {
      if (connection) recv(connection->native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      return condition();
    });
  };
  const auto is_idle = [&] { return !sender.transport.is_sending_to(peer); };
  sender.transport.send(peer, Bytes(128 * kKilobyte));  // A new link gives the kernel little.
  ASSERT_TRUE(read_until(is_idle));
  sender.transport.send(peer, Bytes(32 * kKilobyte));
  ASSERT_TRUE(run_until(runtime, [&] { return sender.transport.backlog(peer) == 0; }));
  EXPECT_FALSE(is_idle());
  EXPECT_TRUE(read_until(is_idle));
  EXPECT_THAT(sender.broken, ElementsAre());
}

TEST_F(TcpTransportTest, ANodeWhoseTurnsAreLongAcceptsACrowdInAFewOfThem) {
  constexpr size_t kCrowd = 100;
  Node busy(runtime);
  std::deque<File> crowd;
  while (crowd.size() < kCrowd)
    crowd.push_back(connect_and_say(busy.port(), std::string(kHello) + std::string(4, '\0')));
  size_t turns_with_arrivals = 0;
  size_t arrived = 0;
  std::function<void()> take_a_turn = [&] {
    turns_with_arrivals += busy.received.size() > arrived ? 1 : 0;
    arrived = busy.received.size();
    if (arrived < kCrowd) runtime.post(take_a_turn);
  };
  busy.listening();
  take_a_turn();
  ASSERT_TRUE(run_until(runtime, [&] { return arrived == kCrowd; }));
  EXPECT_LT(turns_with_arrivals, kCrowd / 4);
}

TEST_F(TcpTransportTest, GivesUpOnAPeerThatFallsSilentAndOnDiallingItAgain) {
  const File peer("a socket", socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  sockaddr_in bound{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(bound);
  ASSERT_EQ(bind(peer.descriptor(), reinterpret_cast<sockaddr*>(&bound), size), 0);
  ASSERT_EQ(getsockname(peer.descriptor(), reinterpret_cast<sockaddr*>(&bound), &size), 0);
  ASSERT_EQ(listen(peer.descriptor(), 1), 0);
  const Address address = fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
  sender.transport.send(address, noise(10));
  int accepted = -1;
  ASSERT_TRUE(
      run_until(runtime, [&] { return (accepted = accept(peer.descriptor(), {}, {})) >= 0; }));
  const File connection("a socket", accepted);
  deafen(connection);
  deafen(peer);
  for (size_t times = 1; times <= 2; ++times) {
    sender.transport.send(address, noise(10));
    ASSERT_TRUE(breaks(times));
  }
}

TEST_F(TcpTransportTest, DisconnectDropsWhatWaitsAndReportsNothing) {
  Node receiver(runtime);
  sender.transport.send(receiver.address(), Bytes(8 * kMegabyte));
  run_for(runtime, 10ms);
  sender.transport.disconnect(receiver.address());
  EXPECT_EQ(sender.transport.backlog(), 0);
  EXPECT_TRUE(delivers(receiver.address(), receiver.listening()));
  EXPECT_TRUE(sender.broken.empty());
}

TEST_F(TcpTransportTest, GarbageAndSilenceCloseOnlyTheirOwnConnections) {
  Node receiver(runtime);
  ASSERT_TRUE(delivers(receiver.address(), receiver.listening()));
  for (const std::string& text :
       {std::string("GET / HTTP/1.1\r\n"), std::string(kHello) + "\xff\xff\xff\xff", {}}) {
    const File stranger = connect_and_say(receiver.port(), text);
    EXPECT_TRUE(run_until(runtime, [&] { return was_closed(stranger); }));
  }
  EXPECT_TRUE(delivers(receiver.address(), receiver));
  EXPECT_TRUE(sender.broken.empty());
}

TEST_F(TcpTransportTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  Node receiver(runtime);
  const File stranger =
      connect_and_say(receiver.port(), std::string(kHello) + std::string(4, '\0'));
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  receiver.listening();
  run_for(runtime, 20ms);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_TRUE(receiver.received.empty());
  EXPECT_TRUE(run_until(runtime, [&] { return receiver.received.size() == 1; }));
}

TEST_F(TcpTransportTest, RefusesAPortThatIsTaken) {
  EXPECT_THROW(Node(runtime, sender.port()), Failure);
}

TEST_F(TcpTransportTest, UnfinishedMessagesTakeOnlySoMuchMemory) {
  Node receiver(runtime, 0, {.socket_bytes = 16 * kMegabyte});
  ASSERT_TRUE(delivers(receiver.address(), receiver.listening()));
  Bytes start(kHello.begin(), kHello.end());
  put(start, static_cast<FrameLength>(kMegabyte));
  start.resize(kMegabyte);
  std::deque<File> hoarders;
  while (hoarders.size() < 40) {
    auto said = std::async(std::launch::async, connect_and_say, receiver.port(), text_of(start));
    ASSERT_TRUE(run_until(runtime, [&] { return said.wait_for(0s) == std::future_status::ready; }));
    hoarders.push_back(said.get());
  }
  EXPECT_TRUE(
      run_until(runtime, [&] { return std::ranges::count_if(hoarders, was_closed) >= 24; }));
  EXPECT_TRUE(delivers(receiver.address(), receiver));
  EXPECT_TRUE(sender.broken.empty());
}

class KeyedTransportTest : public ::testing::Test {
 protected:
  KeyedTransportTest() {
    sender.listening();
    receiver.listening();
  }

  // If not, the sender has been told.
  bool arrives(Node& from, Node& at, const Address& dialled) {
    const size_t before = at.received.size();
    from.broken.clear();
    from.transport.send(dialled, noise(10));
    EXPECT_TRUE(
        run_until(runtime, [&] { return at.received.size() > before || !from.broken.empty(); }));
    return at.received.size() > before;
  }

  AsioRuntime runtime{"test", 1};
  const LinkOptions farm{.key = draw_secret()};
  Node sender{runtime, 0, farm};
  Node receiver{runtime, 0, farm};
};

TEST_F(KeyedTransportTest, DeliversMessagesOfEverySizeInOrder) {
  std::vector<Bytes> messages{{}, noise(Transport::kMaxMessageBytes)};
  for (size_t i = 0; i < 1000; ++i) messages.push_back(noise(hash_of(~i) % (2 << i % 18), i));
  for (const Bytes& message : messages) sender.transport.send(receiver.address(), message);
  ASSERT_TRUE(run_until(runtime, [&] { return receiver.received.size() == messages.size(); }));
  EXPECT_TRUE(receiver.received == messages);
  EXPECT_EQ(sender.transport.backlog(), 0);
}

TEST_F(KeyedTransportTest, AHandshakeOutlastsALongTurnOfTheDiallersOwnLoop) {
  Node peer(runtime, 0, farm);
  sender.transport.send(peer.address(), noise(10));
  for (int turn = 0; turn < 5; ++turn) run_for(runtime, 1ms);
  std::this_thread::sleep_for(4500ms);
  peer.listening();
  ASSERT_TRUE(run_until(runtime, [&] { return !peer.received.empty() || !sender.broken.empty(); }));
  EXPECT_THAT(sender.broken, ElementsAre());
}

TEST_F(KeyedTransportTest, NeitherHearsNorTellsANodeWithAnotherKeyOrNone) {
  for (const LinkOptions& other : {LinkOptions{.key = draw_secret()}, LinkOptions{}}) {
    Node outsider(runtime, 0, other);
    EXPECT_FALSE(arrives(outsider.listening(), receiver, receiver.address()));
    EXPECT_FALSE(arrives(sender, outsider, outsider.address()));
  }
  EXPECT_TRUE(arrives(sender, receiver, receiver.address()));
}

TEST_F(KeyedTransportTest, TakesANodeUnderAnotherNameOnlyIfThatIsAnAlias) {
  const Address alias = fmt::format("localhost:{}", receiver.port());
  EXPECT_FALSE(arrives(sender, receiver, alias));
  Node told(runtime, 0, {.key = farm.key, .aliases = {alias}});
  EXPECT_TRUE(arrives(told.listening(), receiver, alias));
}

TEST_F(KeyedTransportTest, AFloodOfStrangersDisplacesOnlyStrangers) {
  ASSERT_TRUE(arrives(sender, receiver, receiver.address()));
  std::deque<File> flood;
  while (flood.size() < 4 * Listener::kMostStrangers) {
    flood.push_back(connect_and_say(receiver.port(), "\x16\x03\x01"));
  }
  Node newcomer(runtime, 0, farm);
  ASSERT_TRUE(arrives(newcomer.listening(), receiver, receiver.address()));
  // It was accepted after all of them.
  EXPECT_GE(std::ranges::count_if(flood, was_closed), 3 * Listener::kMostStrangers);
  EXPECT_TRUE(sender.broken.empty());
  EXPECT_TRUE(run_until(runtime, [&] { return std::ranges::all_of(flood, was_closed); }));
  EXPECT_TRUE(sender.broken.empty());
}

TEST(HostPort, ReadsWhatItWritesAndNothingElse) {
  for (const char* text : {"render7:7400", "[::1]:65535"}) {
    EXPECT_EQ(HostPort::parse(text).text(), text);
  }
  EXPECT_EQ(HostPort::parse("[::1]:1").host, "::1");
  for (const char* text : {"", "render7", ":1", "a:", "a:65536", "a:-1", "a:1/"}) {
    EXPECT_THROW(HostPort::parse(text), BadInput) << text;
  }
}

}  // namespace
}  // namespace ferry::testing
