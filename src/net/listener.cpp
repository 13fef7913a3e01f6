#include "net/listener.h"

#include <netinet/tcp.h>

#include "net/socket_options.h"

namespace ferry {
namespace {

using asio::ip::tcp;

constexpr Duration kHelloTimeout = 10s;
constexpr Duration kAcceptPause = 100ms;
constexpr Duration kComplaintGap = 5s;

// A peer that lost its power is forgotten after a minute.
constexpr int kQuietSeconds = 30;
constexpr int kProbeSeconds = 5;
constexpr int kProbes = 6;

}  // namespace

Listener::Listener(AsioRuntime& runtime, const HostPort& bind_to, int buffer_bytes)
    : runtime_(runtime), acceptor_(runtime.loop()), buffer_(size_t{2} * buffer_bytes) {
  try {
    const tcp::endpoint local =
        *tcp::resolver(runtime.loop())
             .resolve(bind_to.host, std::to_string(bind_to.port), tcp::resolver::numeric_service)
             .begin();
    acceptor_.open(local.protocol());
    // Connections inherit these.
    set_option(acceptor_, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(acceptor_, SOL_SOCKET, SO_RCVBUF, buffer_bytes);
    set_option(acceptor_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPIDLE, kQuietSeconds);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPCNT, kProbes);
    acceptor_.bind(local);
    acceptor_.listen();
  } catch (const std::system_error& error) {
    throw Failure("cannot listen on {}: {}", bind_to.text(), error.code().message());
  }
}

void Listener::start(std::function<void(ByteView)> on_message) {
  FERRY_ASSERT(!on_message_);
  on_message_ = std::move(on_message);
  accept_next();
}

void Listener::accept_next() {
  acceptor_.async_accept(lifetime_.guard([this](std::error_code error, tcp::socket socket) {
    if (error) {
      // Out of descriptors or memory. The connection stays queued, so trying at once would spin.
      complain("cannot accept a connection: " + error.message());
      runtime_.after(kAcceptPause, lifetime_.guard([this] { accept_next(); }));
      return;
    }
    admit(std::move(socket));
    accept_next();
  }));
}

void Listener::admit(tcp::socket socket) {
  const auto connection = connections_.emplace(connections_.end(), std::move(socket));
  runtime_.after(kHelloTimeout, connection->lifetime.guard([this, connection] {
    if (!connection->frames.greeted()) connections_.erase(connection);
  }));
  read_when_ready(connection);
}

void Listener::read_when_ready(Place connection) {
  connection->socket.async_wait(
      tcp::socket::wait_read,
      connection->lifetime.guard([this, connection](std::error_code) { read(connection); }));
}

// One buffer a turn, so that no peer can keep the others waiting.
void Listener::read(Place connection) {
  const ssize_t count =
      recv(connection->socket.native_handle(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return read_when_ready(connection);
  if (count > 0) {
    if (connection->frames.feed(ByteView(buffer_).first(count), on_message_)) {
      return read_when_ready(connection);
    }
    std::error_code gone;
    complain(fmt::format("closed a connection from {}, which does not speak Ferry's protocol",
                         connection->socket.remote_endpoint(gone).address().to_string()));
  }
  connections_.erase(connection);
}

// Strangers must not be able to fill the log.
void Listener::complain(const std::string& line) {
  if (runtime_.now() - last_complaint_ < kComplaintGap) return;
  last_complaint_ = runtime_.now();
  runtime_.warn("{}", line);
}

}  // namespace ferry
