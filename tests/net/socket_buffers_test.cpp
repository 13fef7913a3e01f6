#include <gtest/gtest.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <asio/ip/tcp.hpp>
#include <deque>
#include <filesystem>
#include <set>

#include "net/framing.h"
#include "net/send_queues.h"
#include "net/tcp_transport.h"
#include "support/known_bug.h"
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
  known_bug("socket-buffers-not-bounded", held <= kSocketBytes,
            fmt::format("{} bytes wait in the kernel", held));
}

}  // namespace
}  // namespace ferry::testing
