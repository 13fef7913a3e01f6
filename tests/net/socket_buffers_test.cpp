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
#include "support/real_loop.h"

namespace ferry::testing {
namespace {

constexpr size_t kPeers = 500;
constexpr uint64_t kSocketBytes = 8 * kMegabyte;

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

// How many of a node's incoming links have each size of buffer.
std::map<int, size_t> count_receive_buffers(const TcpTransport& node) {
  std::map<int, size_t> counts;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    asio::ip::tcp::endpoint local;
    auto address_bytes = static_cast<socklen_t>(local.capacity());
    int bytes = 0;
    socklen_t option_bytes = sizeof(bytes);
    if (getsockname(descriptor, local.data(), &address_bytes) == 0 &&
        local.port() == HostPort::parse(node.address()).port &&
        getsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &bytes, &option_bytes) == 0)
      ++counts[bytes];
  }
  return counts;
}

class SocketBuffers : public ::testing::Test {
 protected:
  static TcpTransport node(AsioRuntime& runtime) {
    return {runtime, {"127.0.0.1", 0}, "127.0.0.1", {.socket_bytes = kSocketBytes}};
  }

  AsioRuntime runtime_{"test", 1};
};

TEST_F(SocketBuffers, StalledPeersTakeOnlySoMuchOfASendersMemoryAndStopNoOtherLink) {
  TcpTransport sender = node(runtime_);
  TcpTransport receiver = node(runtime_);
  size_t received = 0;
  std::set<Address> broken;
  sender.listen({[](ByteView) {}, [&](const Address& to) { broken.insert(to); }});
  receiver.listen({[&](ByteView message) { received += message.size(); }, {}});
  std::deque<asio::ip::tcp::acceptor> stalled;
  while (stalled.size() < kPeers) {
    auto& peer = stalled.emplace_back(runtime_.loop(),
                                      asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    peer.set_option(asio::socket_base::receive_buffer_size(4096));
    sender.send(fmt::format("127.0.0.1:{}", peer.local_endpoint().port()), Bytes(256 * kKilobyte));
  }
  sender.send(receiver.address(), Bytes(256 * kKilobyte));
  uint64_t most = 0;
  ASSERT_TRUE(run_until(runtime_, [&] {
    most = std::max(most, queued_in_the_kernel(SIOCOUTQ));
    return received > 0 && broken.size() == kPeers;
  }));
  EXPECT_FALSE(broken.contains(receiver.address()));
  EXPECT_GT(most, kMegabyte);
  EXPECT_LE(most, kSocketBytes / 2 + kPeers * SendQueues::kLeastBytes);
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

TEST_F(SocketBuffers, ALinksFirstPacketsAreAsLargeAsAnyThatFollow) {
  TcpTransport receiver(runtime_, {"127.0.0.1", 0}, "127.0.0.1");
  size_t received = 0;
  receiver.listen({[&](ByteView) { ++received; }, {}});
  asio::ip::tcp::socket peer(runtime_.loop());
  peer.connect({asio::ip::address_v4::loopback(), HostPort::parse(receiver.address()).port});
  const auto segment_bytes = [&] {
    int bytes = 0;
    socklen_t size = sizeof(bytes);
    getsockopt(peer.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &bytes, &size);
    return bytes;
  };
  const int first = segment_bytes();
  peer.send(asio::buffer(kHello));
  const Bytes empty_messages(8 * kKilobyte);
  for (size_t sent = 1; sent <= 8; ++sent) {
    peer.send(asio::buffer(empty_messages));
    ASSERT_TRUE(run_until(
        runtime_, [&] { return received * sizeof(FrameLength) == sent * empty_messages.size(); }));
  }
  EXPECT_EQ(segment_bytes(), first);
}

}  // namespace
}  // namespace ferry::testing
