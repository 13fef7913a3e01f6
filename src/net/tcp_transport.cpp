#include "net/tcp_transport.h"

#include <algorithm>

#include "base/system/resources.h"
#include "net/dialler.h"
#include "net/listener.h"
#include "net/port_prober.h"

namespace ferry {
namespace {

// Returns the socket buffer's size for one end of one connection. The kernel doubles it for its own
// records. By default it would grow to megabytes, all of which count against a worker's memory.
int buffer_bytes(uint64_t socket_bytes) {
  return static_cast<int>(
      std::clamp(socket_bytes / (2 * 128) / 2, 16 * kKilobyte, 128 * kKilobyte));
}

// Returns what the kernel may hold for all links one way, beyond the little that each may always
// have. At least 128 can be full at once.
size_t queued_bytes(uint64_t socket_bytes) {
  return std::max<size_t>(socket_bytes / 2, size_t{128} * 2 * buffer_bytes(socket_bytes));
}

// A link that begins small can never have a window over 64 KB. So a node that has room for full
// buffers on 1,024 links begins with them.
int first_buffer_bytes(uint64_t socket_bytes) {
  const int full = buffer_bytes(socket_bytes);
  return socket_bytes / 2 >= uint64_t{1024} * 2 * full ? full : 4 << 10;
}

Listener::Limits listener_limits(uint64_t socket_bytes) {
  constexpr uint64_t kIdleLinkBytes = 4 * kKilobyte;  // Most of it is the kernel's.
  return {.buffers = {first_buffer_bytes(socket_bytes), buffer_bytes(socket_bytes),
                      queued_bytes(socket_bytes)},
          .handshakes = std::clamp<size_t>(socket_bytes / TlsSession::kHandshakeBytes, 128, 8192),
          .peers = std::clamp<size_t>(socket_bytes / kIdleLinkBytes, 2048, 16384),
          .unfinished_bytes = std::clamp(socket_bytes, 16 * kMegabyte, 256 * kMegabyte)};
}

}  // namespace

TcpTransport::TcpTransport(AsioRuntime& runtime, const HostPort& bind_to,
                           const std::string& advertised_host, const LinkOptions& options)
    : listener_(
          std::make_unique<Listener>(runtime, bind_to, listener_limits(options.socket_bytes))),
      address_(HostPort{advertised_host, listener_->port()}.text()) {
  if (options.key) tls_ = std::make_unique<LinkTls>(*options.key, address_, options.aliases);
  names_ = std::make_unique<NameCache>(runtime);
  dialler_ = std::make_unique<Dialler>(runtime, *names_, buffer_bytes(options.socket_bytes),
                                       queued_bytes(options.socket_bytes), tls_.get());
  prober_ = std::make_unique<PortProber>(runtime, *names_);
  raise_open_file_limit();
}

TcpTransport::~TcpTransport() = default;

void TcpTransport::listen(Handlers handlers) {
  listener_->start(tls_.get(), std::move(handlers.on_message), std::move(handlers.is_sound));
  dialler_->report_to(std::move(handlers.on_broken));
}

void TcpTransport::send(const Address& to, Bytes message) {
  FERRY_ASSERT(message.size() <= kMaxMessageBytes);
  dialler_->send(to, std::move(message));
}

void TcpTransport::disconnect(const Address& to) { dialler_->disconnect(to); }

void TcpTransport::probe(const Address& to, std::function<void(bool)> done) {
  prober_->probe(to, std::move(done));
}

size_t TcpTransport::backlog() const { return dialler_->backlog(); }

size_t TcpTransport::backlog(const Address& to) const { return dialler_->backlog(to); }

}  // namespace ferry
