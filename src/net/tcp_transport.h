#pragma once

#include "net/handshake.h"
#include "net/host_port.h"
#include "net/transport.h"
#include "runtime/asio_runtime.h"

namespace ferry {

class Dialler;
class Listener;
class PortProber;

struct LinkOptions {
  // The kernel's buffers for 128 connections each way take this at most, and that only if all are
  // stalled at once. The limits on peers and on unfinished messages follow from it.
  uint64_t socket_bytes = 64 * kMegabyte;
  // With the farm's key, it talks only to nodes that prove theirs, and seals all that it sends.
  std::optional<Bits256> key;
  std::vector<Address> aliases;  // See Handshake.
};

// The Transport of a real process. A connection carries messages one way, from the node that
// dialled it. Its sender hears of every one that ends, since it cannot know what the peer had read.
// Destroy it before its runtime, while the loop is not running.
class TcpTransport final : public Transport {
 public:
  // Binds at once, or throws Failure. Port 0 takes any that is free.
  TcpTransport(AsioRuntime& runtime, const HostPort& bind_to, const std::string& advertised_host,
               const LinkOptions& options = {});
  ~TcpTransport() override;

  const Address& address() const override { return address_; }
  void listen(Handlers handlers) override;
  void send(const Address& to, Bytes message) override;
  void disconnect(const Address& to) override;
  void probe(const Address& to, std::function<void(bool)> done) override;
  size_t backlog() const override;
  size_t backlog(const Address& to) const override;

 private:
  std::unique_ptr<Listener> listener_;
  Address address_;
  std::optional<Handshake> handshake_;
  std::unique_ptr<Dialler> dialler_;
  std::unique_ptr<PortProber> prober_;
};

}  // namespace ferry
