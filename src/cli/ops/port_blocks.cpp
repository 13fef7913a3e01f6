#include "cli/ops/port_blocks.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <random>

#include "base/error.h"

namespace ferry {
namespace {

constexpr uint16_t kBlockPorts = 32;
constexpr uint16_t kFirstPort = 10240;
constexpr uint16_t kEndPort = 32768;

File open_socket(int family) {
  const int descriptor = socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) {
    throw Failure("cannot open a socket: {}", std::generic_category().message(errno));
  }
  return {"a socket", descriptor};
}

template <typename SocketAddress>
bool bind_to(const File& socket, const SocketAddress& address) {
  return bind(socket.descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
         0;
}

std::vector<uint16_t> all_blocks_shuffled() {
  std::vector<uint16_t> blocks;
  for (uint16_t port = kFirstPort; port < kEndPort; port += kBlockPorts) blocks.push_back(port);
  std::ranges::shuffle(blocks, std::mt19937(std::random_device()()));
  return blocks;
}

}  // namespace

bool can_listen_on(const HostPort& address) {
  const File probe = open_socket(AF_INET);
  const int yes = 1;
  setsockopt(probe.descriptor(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof(yes));
  return bind_to(probe,
                 sockaddr_in{AF_INET, htons(address.port), {inet_addr(address.host.c_str())}});
}

std::string own_loopback_host() {
  std::random_device random;
  return fmt::format("127.{}.{}.{}", 1 + random() % 254, random() % 256, 1 + random() % 254);
}

HostPort spare_address(const std::string& host) {
  const File probe = open_socket(AF_INET);
  sockaddr_in address{AF_INET, 0, {inet_addr(host.c_str())}};
  socklen_t size = sizeof(address);
  if (!bind_to(probe, address) ||
      getsockname(probe.descriptor(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    throw Failure("no loopback port is free: {}", std::generic_category().message(errno));
  }
  return {host, ntohs(address.sin_port)};
}

PortBlocks::PortBlocks(size_t port_count, const std::vector<uint16_t>& preferred) {
  const std::vector<uint16_t> others = all_blocks_shuffled();
  for (auto next = others.begin(); blocks_.size() * kBlockPorts < port_count;) {
    if (blocks_.size() < preferred.size() && try_to_take(preferred[blocks_.size()])) continue;
    if (next == others.end()) {
      throw Failure("fewer than {} ports are free from {} to {}", port_count, kFirstPort, kEndPort);
    }
    try_to_take(*next++);
  }
}

uint16_t PortBlocks::port(size_t index) const {
  return static_cast<uint16_t>(blocks_.at(index / kBlockPorts) + index % kBlockPorts);
}

// The claim is a name in the abstract socket namespace, which like a port belongs to the network
// namespace, needs no file, and goes with its process.
bool PortBlocks::try_to_take(uint16_t block) {
  File claim = open_socket(AF_UNIX);
  sockaddr_un name{AF_UNIX};
  fmt::format_to(name.sun_path + 1, "ferry-ports-{}", block);
  if (!bind_to(claim, name)) return false;
  for (uint16_t i = 0; i < kBlockPorts; ++i) {
    if (!can_listen_on({"127.0.0.1", static_cast<uint16_t>(block + i)})) return false;
  }
  blocks_.push_back(block);
  claims_.push_back(std::move(claim));
  return true;
}

}  // namespace ferry
