#pragma once

#include "net/host_port.h"
#include "net/link_sizes.h"
#include "net/link_tls.h"
#include "net/transport.h"
#include "runtime/asio_runtime.h"

namespace ferry {

class Dialler;
class Listener;
class NameCache;
class PortProber;

struct LinkOptions {
  // The kernel's buffers take half of this each way at most, besides a little for each link, and
  // that only if many are stalled at once. The limits on peers and on unfinished messages follow
  // from it.
  uint64_t socket_bytes = 64 * kMegabyte;
  // With the farm's key, every link is TLS, and only nodes with the same key can make one.
  std::optional<Bits256> key;
  std::vector<Address> aliases;  // See LinkTls.
  // Every worker has a link to a coordinator, whose sizes do not follow from `socket_bytes`.
  bool is_coordinator = false;
};

// The Transport of a real process. A connection carries messages one way, from the node that
// dialled it. Its sender hears of every one that ends, since it cannot know what the peer had read.
// Destroy it before its runtime, while the loop is not running.
class TcpTransport final : public Transport {
 public:
  // The heap that a worker should set aside for TLS. A worker keeps about a hundred links each way,
  // and the busiest of a thousand has been seen with twice that.
  static constexpr uint64_t kTlsBytes = 400 * TlsSession::kEstablishedBytes;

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
  bool is_sending_to(const Address& to) override;
  LinkTroubles troubles() const override;
  std::vector<LinkSample> sample_links() override;

 private:
  const LinkSizes sizes_;
  std::unique_ptr<const LinkTls> tls_;  // Null without a key.
  std::unique_ptr<Listener> listener_;
  Address address_;
  std::unique_ptr<NameCache> names_;
  std::unique_ptr<Dialler> dialler_;
  std::unique_ptr<PortProber> prober_;
};

}  // namespace ferry
