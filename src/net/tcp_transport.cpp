#include "net/tcp_transport.h"

#include "base/resources.h"
#include "net/dialler.h"
#include "net/listener.h"

namespace ferry {

TcpTransport::TcpTransport(AsioRuntime& runtime, const HostPort& bind_to,
                           const std::string& advertised_host)
    : listener_(std::make_unique<Listener>(runtime, bind_to)),
      dialler_(std::make_unique<Dialler>(runtime)),
      address_(HostPort{advertised_host, listener_->port()}.text()) {
  raise_open_file_limit();
}

TcpTransport::~TcpTransport() = default;

void TcpTransport::listen(Handlers handlers) {
  listener_->start(std::move(handlers.on_message));
  dialler_->report_to(std::move(handlers.on_broken));
}

void TcpTransport::send(const Address& to, Bytes message) {
  FERRY_ASSERT(message.size() <= kMaxMessageBytes);
  dialler_->send(to, std::move(message));
}

void TcpTransport::disconnect(const Address& to) { dialler_->disconnect(to); }

size_t TcpTransport::backlog() const { return dialler_->backlog(); }

size_t TcpTransport::backlog(const Address& to) const { return dialler_->backlog(to); }

}  // namespace ferry
