#include "net/acceptor.h"

#include <netinet/tcp.h>

#include "net/socket_options.h"
#include "net/tcp_tuning.h"

namespace ferry {
namespace {

using asio::ip::tcp;

constexpr Duration kAcceptPause = 100ms;
// A connection that sends nothing for this long is accepted all the same.
constexpr int kSilenceSeconds = 3;

// A peer that lost its power is forgotten after a minute.
constexpr int kQuietSeconds = 30;
constexpr int kProbeSeconds = 5;
constexpr int kProbes = 6;

}  // namespace

Acceptor::Acceptor(asio::io_context& loop, const HostPort& bind_to,
                   std::optional<LinkSizes::End> link)
    : acceptor_(loop), pause_(loop) {
  try {
    const tcp::endpoint local =
        *tcp::resolver(loop)
             .resolve(bind_to.host, std::to_string(bind_to.port), tcp::resolver::numeric_service)
             .begin();
    acceptor_.open(local.protocol());
    // Otherwise a child process would keep the port open.
    ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    set_option(acceptor_, IPPROTO_TCP, TCP_DEFER_ACCEPT, kSilenceSeconds);
    // Connections inherit these.
    if (link) {
      recover_quickly(acceptor_.native_handle());
      set_option(acceptor_, SOL_SOCKET, SO_RCVBUF, link->buffer_bytes);
      if (link->packet_bytes) set_option(acceptor_, IPPROTO_TCP, TCP_MAXSEG, *link->packet_bytes);
    }
    set_option(acceptor_, SOL_SOCKET, SO_REUSEADDR, 1);
    set_option(acceptor_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(acceptor_, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPIDLE, kQuietSeconds);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPINTVL, kProbeSeconds);
    set_option(acceptor_, IPPROTO_TCP, TCP_KEEPCNT, kProbes);
    acceptor_.bind(local);
    acceptor_.listen();
    acceptor_.non_blocking(true);
    port_ = acceptor_.local_endpoint().port();
  } catch (const std::system_error& error) {
    throw Failure("cannot listen on {}: {}", bind_to.text(), error.code().message());
  }
}

void Acceptor::open(Handlers handlers, size_t most_in_a_turn) {
  FERRY_ASSERT(!handlers_.on_connection);
  handlers_ = std::move(handlers);
  most_in_a_turn_ = most_in_a_turn;
  accept_next();
}

void Acceptor::accept_next() {
  acceptor_.async_accept(lifetime_.guard([this](std::error_code error, tcp::socket socket) {
    if (error) {
      // The process is out of descriptors or memory. The connection stays queued, so retrying at
      // once would spin.
      handlers_.on_trouble(error.message());
      pause_.expires_after(kAcceptPause);
      pause_.async_wait(lifetime_.guard([this](std::error_code) { accept_next(); }));
      return;
    }
    hand_over(std::move(socket));
    for (size_t count = 1; count < most_in_a_turn_ && !error; ++count) {
      tcp::socket next = acceptor_.accept(error);
      if (!error) hand_over(std::move(next));
    }
    accept_next();
  }));
}

void Acceptor::hand_over(tcp::socket socket) {
  ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  std::error_code error;
  const tcp::endpoint from = socket.remote_endpoint(error);
  if (!error && !socket.non_blocking(true, error))
    handlers_.on_connection(std::move(socket), from.address().to_string());
}

}  // namespace ferry
