#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <asio/ip/tcp.hpp>
#include <cstring>
#include <deque>
#include <filesystem>
#include <map>
#include <set>

#include "net/framing.h"
#include "net/send_queues.h"
#include "net/tcp_transport.h"
#include "protocol/memory_budget.h"
#include "protocol/terms.h"
#include "support/real_loop.h"

namespace ferry::testing {
namespace {

constexpr size_t kPeers = 500;
constexpr uint64_t kSocketBytes = 8 * kMegabyte;
constexpr uint64_t kMostForStalledPeers = kSocketBytes / 2 + kPeers * SendQueues::kLeastBytes;

// The bytes in the send queues (SIOCOUTQ) or receive queues (SIOCINQ) of this process's sockets.
uint64_t queued_in_the_kernel(unsigned long queue) {
  uint64_t all = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    struct stat file {};
    int bytes = 0;
    if (fstat(descriptor, &file) == 0 && S_ISSOCK(file.st_mode) &&
        ioctl(descriptor, queue, &bytes) == 0)
      all += bytes;
  }
  return all;
}

// The sockets of this process that have the node's port: the one that listens, and incoming links.
std::vector<int> sockets_of(const TcpTransport& node) {
  std::vector<int> sockets;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    asio::ip::tcp::endpoint local;
    auto address_bytes = static_cast<socklen_t>(local.capacity());
    if (getsockname(descriptor, local.data(), &address_bytes) == 0 &&
        local.port() == HostPort::parse(node.address()).port)
      sockets.push_back(descriptor);
  }
  return sockets;
}

template <typename Value>
Value option_of(int socket, int level, int option) {
  Value value{};
  socklen_t size = sizeof(value);
  EXPECT_EQ(getsockopt(socket, level, option, &value, &size), 0);
  return value;
}

// How many of a node's incoming links have each size of buffer.
std::map<int, size_t> count_receive_buffers(const TcpTransport& node) {
  std::map<int, size_t> counts;
  for (const int socket : sockets_of(node)) ++counts[option_of<int>(socket, SOL_SOCKET, SO_RCVBUF)];
  return counts;
}

// About the largest that the node has been sent.
uint32_t packet_bytes_at(const TcpTransport& node) {
  uint32_t most = 0;
  for (const int socket : sockets_of(node))
    most = std::max(most, option_of<tcp_info>(socket, IPPROTO_TCP, TCP_INFO).tcpi_rcv_mss);
  return most;
}

LinkOptions worker_of(uint64_t megabytes) {
  return {MemoryBudget(megabytes * kMegabyte, 1).sockets};
}

// It takes one link, and reads only so many bytes of it.
class StallingPeer {
 public:
  StallingPeer(AsioRuntime& runtime, size_t bytes)
      : acceptor_(runtime.loop(), {asio::ip::address_v4::loopback(), 0}),
        link_(runtime.loop()),
        left_(bytes) {
    acceptor_.set_option(asio::socket_base::receive_buffer_size(4096));
    acceptor_.non_blocking(true);
  }

  Address address() const { return fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port()); }
  bool has_stalled() const { return left_ == 0; }

  void read_some() {
    if (has_stalled()) return;
    std::error_code not_yet;
    if (!link_.is_open() && acceptor_.accept(link_, not_yet)) return;
    acceptor_.close();  // So that each peer takes one descriptor.
    const int discard = MSG_DONTWAIT | MSG_TRUNC;
    left_ -= std::max<ssize_t>(recv(link_.native_handle(), nullptr, left_, discard), 0);
  }

 private:
  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::socket link_;
  size_t left_;
};

class SocketBuffers : public ::testing::Test {
 protected:
  static TcpTransport node(AsioRuntime& runtime) {
    return {runtime, {"127.0.0.1", 0}, "127.0.0.1", {.socket_bytes = kSocketBytes}};
  }

  // Each of kPeers reads that much of a long message, and then stalls. Returns the most that the
  // sender's kernel held until all their links had broken. Another link must work meanwhile.
  uint64_t most_queued_for_peers_that_read(size_t bytes) {
    TcpTransport sender = node(runtime_);
    TcpTransport receiver = node(runtime_);
    size_t received = 0;
    std::set<Address> broken;
    sender.listen({[](ByteView) {}, [&](const Address& to) { broken.insert(to); }});
    receiver.listen({[&](ByteView message) { received += message.size(); }, {}});
    std::deque<StallingPeer> peers;
    while (peers.size() < kPeers)
      sender.send(peers.emplace_back(runtime_, bytes).address(), Bytes(256 * kKilobyte));
    bool has_sent = false;
    uint64_t most = 0;
    EXPECT_TRUE(run_until(runtime_, [&] {
      for (StallingPeer& peer : peers) peer.read_some();
      if (!has_sent && std::ranges::all_of(peers, &StallingPeer::has_stalled)) {
        sender.send(receiver.address(), Bytes(256 * kKilobyte));
        has_sent = true;
      }
      most = std::max(most, queued_in_the_kernel(SIOCOUTQ));
      return received > 0 && broken.size() == kPeers;
    }));
    EXPECT_FALSE(broken.contains(receiver.address()));
    return most;
  }

  AsioRuntime runtime_{"test", 1};
};

TEST_F(SocketBuffers, StalledPeersTakeOnlySoMuchOfASendersMemoryAndStopNoOtherLink) {
  const uint64_t most = most_queued_for_peers_that_read(96 * kKilobyte);
  EXPECT_GT(most, kSocketBytes / 2);
  EXPECT_LE(most, kMostForStalledPeers);
}

// A new link gives the kernel a packet or a few. How many depends on when the peer's window shuts.
TEST_F(SocketBuffers, NorDoPeersThatNeverRead) {
  const uint64_t most = most_queued_for_peers_that_read(0);
  EXPECT_GT(most, 0U);
  EXPECT_LE(most, kMostForStalledPeers);
}

TEST_F(SocketBuffers, ANodeWhoseLoopIsStalledHoldsOnlySoMuchOfWhatItIsSent) {
  AsioRuntime stalling("stalling", 1);
  TcpTransport receiver = node(stalling);
  size_t received = 0;
  receiver.listen({[&](ByteView) { ++received; }, {}});
  std::deque<asio::ip::tcp::socket> peers;
  Bytes hello(kHello.begin(), kHello.end());
  hello.resize(hello.size() + sizeof(FrameLength));
  while (peers.size() < kPeers) {
    auto& peer = peers.emplace_back(runtime_.loop());
    peer.connect({asio::ip::address_v4::loopback(), HostPort::parse(receiver.address()).port});
    peer.send(asio::buffer(hello));
    ASSERT_TRUE(run_until(stalling, [&] { return received == peers.size(); }));
  }
  const Bytes empty_messages(64 * kKilobyte);
  for (asio::ip::tcp::socket& peer : peers)
    send(peer.native_handle(), empty_messages.data(), empty_messages.size(), MSG_DONTWAIT);
  const uint64_t held = queued_in_the_kernel(SIOCINQ);
  EXPECT_LE(held, kSocketBytes);
}

TEST_F(SocketBuffers, BusyLinksGetFullBuffersOnlyWhileThereIsRoomAndAllCarryEverything) {
  AsioRuntime stalling("stalling", 1);
  TcpTransport receiver = node(stalling);
  size_t received = 0;
  receiver.listen({[&](ByteView) { ++received; }, {}});
  const FrameLength length = 40 * kKilobyte;
  Bytes greeting(kHello.size() + sizeof(length) + length);
  std::memcpy(std::ranges::copy(kHello, greeting.data()).out, &length, sizeof(length));
  const Bytes empty_messages(64 * kKilobyte);

  // The second crowd needs the room that the first gives back.
  for (int crowd = 0; crowd < 2; ++crowd) {
    std::deque<asio::ip::tcp::socket> peers;
    for (received = 0; peers.size() < kPeers;) {
      auto& peer = peers.emplace_back(runtime_.loop());
      peer.connect({asio::ip::address_v4::loopback(), HostPort::parse(receiver.address()).port});
      peer.set_option(asio::ip::tcp::no_delay(true));
      ByteView rest = greeting;
      ASSERT_TRUE(run_until(stalling, [&] {
        const ssize_t sent = send(peer.native_handle(), rest.data(), rest.size(), MSG_DONTWAIT);
        rest = rest.subspan(std::max<ssize_t>(sent, 0));
        return received == peers.size();
      }));
    }
    if (crowd == 0) continue;
    for (asio::ip::tcp::socket& peer : peers)
      send(peer.native_handle(), empty_messages.data(), empty_messages.size(), MSG_DONTWAIT);
    EXPECT_LE(queued_in_the_kernel(SIOCINQ), kSocketBytes);
    const std::map<int, size_t> sizes = count_receive_buffers(receiver);
    EXPECT_EQ(sizes.size(), 2);
    EXPECT_GE(sizes.rbegin()->second, 128);
    EXPECT_LE(sizes.rbegin()->second * (sizes.rbegin()->first - sizes.begin()->first),
              kSocketBytes / 2);
  }
}

// Otherwise a path that drops jumbo frames would pass a ping, and stall whatever follows.
TEST_F(SocketBuffers, APaddedMessageOnANewLinkFillsAsMuchOfAJumboFrameAsAnyThatFollows) {
  constexpr uint32_t kJumboSegment = 8960;
  const std::array nodes = {worker_of(96), worker_of(128), worker_of(512), worker_of(3500),
                            LinkOptions{.is_coordinator = true}};
  for (const LinkOptions& from : nodes) {
    for (const LinkOptions& to : nodes) {
      TcpTransport sender(runtime_, {"127.0.0.1", 0}, "127.0.0.1", from);
      TcpTransport receiver(runtime_, {"127.0.0.1", 0}, "127.0.0.1", to);
      bool has_arrived = false;
      receiver.listen({[&](ByteView) { has_arrived = true; }, {}});
      const auto packet_bytes_after = [&](size_t bytes) {
        has_arrived = false;
        sender.send(receiver.address(), Bytes(bytes));
        EXPECT_TRUE(run_until(runtime_, [&] { return has_arrived; }));
        return std::min(packet_bytes_at(receiver), kJumboSegment);
      };
      const uint32_t first = packet_bytes_after(kPaddingBytes);
      EXPECT_EQ(packet_bytes_after(kMegabyte), first)
          << from.socket_bytes << " to " << to.socket_bytes;
    }
  }
}

TEST_F(SocketBuffers, ABusyLinkHasLargePacketsBetweenWorkersOfAnySize) {
  for (const auto& [megabytes, least] :
       {std::pair(96, 8'000U), std::pair(512, 30'000U), std::pair(3500, 48'000U)}) {
    TcpTransport sender(runtime_, {"127.0.0.1", 0}, "127.0.0.1", worker_of(megabytes));
    TcpTransport receiver(runtime_, {"127.0.0.1", 0}, "127.0.0.1", worker_of(megabytes));
    bool has_arrived = false;
    receiver.listen({[&](ByteView) { has_arrived = true; }, {}});
    sender.send(receiver.address(), Bytes(kMegabyte));
    ASSERT_TRUE(run_until(runtime_, [&] { return has_arrived; }));
    EXPECT_GE(packet_bytes_at(receiver), least) << megabytes;
  }
}

TEST_F(SocketBuffers, ACoordinatorsThousandthBusyLinkHasAsLargeABufferAsItsFirst) {
  TcpTransport coordinator(runtime_, {"127.0.0.1", 0}, "127.0.0.1", {.is_coordinator = true});
  size_t received = 0;
  coordinator.listen({[&](ByteView) { ++received; }, {}});
  const FrameLength length = 8 * kKilobyte;
  Bytes greeting(kHello.size() + sizeof(length) + length);
  std::memcpy(std::ranges::copy(kHello, greeting.data()).out, &length, sizeof(length));
  std::deque<asio::ip::tcp::socket> workers;
  while (workers.size() < 1000) {
    auto& worker = workers.emplace_back(runtime_.loop());
    worker.connect({asio::ip::address_v4::loopback(), HostPort::parse(coordinator.address()).port});
    ASSERT_EQ(worker.send(asio::buffer(greeting)), greeting.size());
    ASSERT_TRUE(run_until(runtime_, [&] { return received == workers.size(); }));
  }
  const std::map<int, size_t> sizes = count_receive_buffers(coordinator);
  EXPECT_EQ(sizes.size(), 1);
  EXPECT_GE(sizes.begin()->first, 2 * LinkSizes::kUnscaledWindow);
}

TEST_F(SocketBuffers, AThousandFullLinksFitTheShareOfAWorkerOfAnySize) {
  constexpr uint64_t kLinks = 1024;
  for (uint64_t megabytes = 96; megabytes < 100'000; megabytes += megabytes / 8) {
    const LinkSizes sizes = LinkSizes::of_worker(worker_of(megabytes).socket_bytes);
    const uint64_t held = kLinks * 2 * sizes.incoming.buffer_bytes + sizes.all_growth;
    EXPECT_LE(held, sizes.socket_bytes / 2 + kLinks * 8 * kKilobyte) << megabytes;
  }
}

TEST_F(SocketBuffers, LinksDoNotTakeTheSystemsCongestionControl) {
  TcpTransport sender = node(runtime_);
  TcpTransport receiver = node(runtime_);
  bool has_arrived = false;
  receiver.listen({[&](ByteView) { has_arrived = true; }, {}});
  sender.send(receiver.address(), Bytes(1));
  ASSERT_TRUE(run_until(runtime_, [&] { return has_arrived; }));
  size_t ends = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    asio::ip::tcp::endpoint peer;
    auto address_bytes = static_cast<socklen_t>(peer.capacity());
    if (getpeername(socket, peer.data(), &address_bytes) != 0 ||
        peer.port() != HostPort::parse(receiver.address()).port)
      continue;
    ++ends;
    EXPECT_STREQ((option_of<std::array<char, 16>>(socket, IPPROTO_TCP, TCP_CONGESTION).data()),
                 "reno");
  }
  EXPECT_EQ(ends, 1);
}

}  // namespace
}  // namespace ferry::testing
