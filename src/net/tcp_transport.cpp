#include "net/tcp_transport.h"

#include <algorithm>

#include "base/system/resources.h"
#include "net/dialler.h"
#include "net/listener.h"
#include "net/port_prober.h"

namespace ferry {
namespace {

Listener::Limits listener_limits(const LinkSizes& sizes) {
  constexpr uint64_t kIdleLinkBytes = 4 * kKilobyte;  // Most of it is the kernel's.
  const uint64_t socket_bytes = sizes.socket_bytes;
  return {.links = sizes,
          .handshakes = std::clamp<size_t>(socket_bytes / TlsSession::kHandshakeBytes, 128, 8192),
          .peers = std::clamp<size_t>(socket_bytes / kIdleLinkBytes, 2048, 16384),
          .unfinished_bytes = std::clamp(socket_bytes, 16 * kMegabyte, 256 * kMegabyte)};
}

}  // namespace

TcpTransport::TcpTransport(AsioRuntime& runtime, const HostPort& bind_to,
                           const std::string& advertised_host, const LinkOptions& options)
    : sizes_(options.is_coordinator ? LinkSizes::of_coordinator()
                                    : LinkSizes::of_worker(options.socket_bytes)),
      listener_(std::make_unique<Listener>(runtime, bind_to, listener_limits(sizes_))),
      address_(HostPort{advertised_host, listener_->port()}.text()) {
  if (options.key) tls_ = std::make_unique<LinkTls>(*options.key, address_, options.aliases);
  names_ = std::make_unique<NameCache>(runtime);
  dialler_ = std::make_unique<Dialler>(runtime, *names_, sizes_, tls_.get());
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

bool TcpTransport::is_sending_to(const Address& to) { return dialler_->is_sending_to(to); }

size_t TcpTransport::backlog(const Address& to) const { return dialler_->backlog(to); }

LinkTroubles TcpTransport::troubles() const { return dialler_->troubles(); }

std::vector<LinkSample> TcpTransport::sample_links() { return dialler_->sample_links(); }

}  // namespace ferry
