#include "net/port_prober.h"

#include <algorithm>
#include <list>

#include "net/host_port.h"

namespace ferry {
namespace {

using asio::ip::tcp;

// TCP repeats a lost SYN only after a second, so several are sent at once.
constexpr int kConnectionsPerAddress = 3;

}  // namespace

struct PortProber::Probe {
  void finish(bool is_there) {
    if (!done) return;
    sockets.clear();
    std::exchange(done, nullptr)(is_there);
  }

  std::function<void(bool)> done;
  std::list<tcp::socket> sockets;
  size_t failures = 0;
};

void PortProber::probe(const Address& to, std::function<void(bool)> done) {
  const auto probe = std::make_shared<Probe>(Probe{std::move(done)});
  HostPort address;
  try {
    address = HostPort::parse(to);
  } catch (const BadInput&) {
    return runtime_.after({}, lifetime_.guard([probe] { probe->finish(false); }));
  }
  names_.resolve(address, lifetime_.guard([this, probe](const NameCache::Endpoints& found) {
    connect(probe, found);
  }));
}

void PortProber::connect(const std::shared_ptr<Probe>& probe,
                         const NameCache::Endpoints& endpoints) {
  auto judge = lifetime_.guard([probe](std::error_code error) {
    // Running out of descriptors here is no evidence that the peer is down.
    if (!error || error == asio::error::no_descriptors) return probe->finish(true);
    if (++probe->failures == probe->sockets.size()) probe->finish(false);
  });
  for (const auto& endpoint : endpoints) {
    for (int i = 0; i < kConnectionsPerAddress; ++i)
      probe->sockets.emplace_back(runtime_.loop()).async_connect(endpoint, judge);
  }
  // This loop may be late, and not yet have been told of a connection that was made in time.
  runtime_.after(Transport::kProbeTime, lifetime_.guard([probe] {
    probe->finish(std::ranges::any_of(probe->sockets, [](const tcp::socket& socket) {
      std::error_code error;
      std::ignore = socket.remote_endpoint(error);
      return !error;
    }));
  }));
}

}  // namespace ferry
