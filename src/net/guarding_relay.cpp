#include "net/guarding_relay.h"

#include <netinet/tcp.h>
#include <openssl/ssl.h>

#include <array>
#include <asio/post.hpp>
#include <thread>

#include "base/units.h"
#include "net/acceptor.h"
#include "net/connection_limiter.h"
#include "net/openssl.h"
#include "net/socket_options.h"
#include "net/web/channel.h"

namespace ferry {
namespace {

using asio::ip::tcp;

constexpr size_t kSeats = 256;
constexpr Duration kHandshakeTime = 10s;
constexpr int kKeepAliveSeconds = 30;
constexpr size_t kBufferBytes = 16 * kKilobyte;
// As ALPN lists it. gRPC speaks nothing else.
constexpr std::array<unsigned char, 3> kHttp2 = {2, 'h', '2'};

int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* length,
                    const unsigned char* offered, unsigned int offered_bytes, void*) {
  unsigned char* found = nullptr;
  if (SSL_select_next_proto(&found, length, kHttp2.data(), kHttp2.size(), offered, offered_bytes) !=
      OPENSSL_NPN_NEGOTIATED)
    return SSL_TLSEXT_ERR_NOACK;
  *chosen = found;
  return SSL_TLSEXT_ERR_OK;
}

std::shared_ptr<SSL_CTX> client_context(const Tls& tls, const std::string& host) {
  std::shared_ptr<SSL_CTX> context = owned(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  tls.set_up_client(*context, host);
  return context;
}

// Finds the header in a stream that comes in pieces.
class OriginSearch {
 public:
  bool is_found_with(std::string_view piece) {
    constexpr std::string_view kStart = "\norigin:";
    for (const unsigned char byte : piece) {
      if (std::tolower(byte) != kStart[matched_]) matched_ = 0;
      if (std::tolower(byte) == kStart[matched_] && ++matched_ == kStart.size()) return true;
    }
    return false;
  }

 private:
  size_t matched_ = 0;
};

}  // namespace

struct GuardingRelay::Impl {
  Impl(const HostPort& bind_to, const HostPort& to, const std::optional<Tls>& tls)
      : server(asio::ip::make_address(to.host), to.port),
        as_server(tls ? tls->server_context(Tls::Clients::kCertified) : nullptr),
        as_client(tls ? client_context(*tls, to.host) : nullptr),
        as_http2_client(tls ? client_context(*tls, to.host) : nullptr),
        acceptor(loop, bind_to, {}) {
    if (!tls) return;
    SSL_CTX_set_alpn_select_cb(as_server.get(), choose_protocol, nullptr);
    SSL_CTX_set_alpn_protos(as_http2_client.get(), kHttp2.data(), kHttp2.size());
  }

  const tcp::endpoint server;
  const std::shared_ptr<SSL_CTX> as_server;  // These three are null without TLS.
  const std::shared_ptr<SSL_CTX> as_client;
  const std::shared_ptr<SSL_CTX> as_http2_client;
  asio::io_context loop{1};
  Acceptor acceptor;
  ConnectionLimiter strangers{kSeats, kMegabyte};
  std::list<Connection> connections;
  std::thread thread;
};

// Any call that may close the connection must be the last thing that a step does.
class GuardingRelay::Connection {
 public:
  using Place = std::list<Connection>::iterator;

  Connection(Impl& impl, tcp::socket socket)
      : impl_(impl),
        client_{std::move(socket)},
        server_{tcp::socket(impl.loop)},
        timer_(impl.loop) {
    client_.channel = {client_.socket.native_handle(), impl.as_server.get(), Channel::End::kServer};
  }

  void start(Place place, const std::string& from) {
    place_ = place;
    timer_.expires_after(kHandshakeTime);
    timer_.async_wait(lifetime_.guard([this](std::error_code cancelled) {
      if (!cancelled) close();
    }));
    soon([this] { shake_hands(client_, &Connection::dial); });
    slot_.enter(impl_.strangers, from);
  }

 private:
  struct End {
    tcp::socket socket;
    Channel channel{-1, nullptr, Channel::End::kClient};
    std::vector<char> buffer;  // For what it sends.
  };

  void shake_hands(End& end, void (Connection::*then)()) {
    if (!impl_.as_server) return (this->*then)();
    const Channel::Progress progress = end.channel.shake_hands();
    if (progress.bytes > 0) return (this->*then)();
    wait_or_close(end, progress, [this, &end, then] { shake_hands(end, then); });
  }

  void dial() {
    slot_.leave();
    server_.socket.async_connect(impl_.server, lifetime_.guard([this](std::error_code error) {
      if (!error) server_.socket.non_blocking(true, error);
      if (error) return close();
      SSL_CTX* const context =
          (client_.channel.has_agreed_protocol() ? impl_.as_http2_client : impl_.as_client).get();
      server_.channel = {server_.socket.native_handle(), context, Channel::End::kClient};
      shake_hands(server_, &Connection::join);
    }));
  }

  // Until now the timer ran, or connections would pile up in front of a frozen server.
  void join() {
    timer_.cancel();
    for (End* end : {&client_, &server_}) {
      end->buffer.resize(kBufferBytes);
      set_option(end->socket, IPPROTO_TCP, TCP_NODELAY, 1);
      set_option(end->socket, SOL_SOCKET, SO_KEEPALIVE, 1);
      set_option(end->socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
    }
    soon([this] { read(client_, server_); });
    soon([this] { read(server_, client_); });
  }

  void read(End& from, End& to) {
    const Channel::Progress progress = from.channel.read(from.buffer);
    const std::string_view bytes(from.buffer.data(), progress.bytes);
    if (&from == &client_ && !impl_.as_server && origin_.is_found_with(bytes)) return close();
    if (!bytes.empty()) return write(from, to, bytes);
    wait_or_close(from, progress, [this, &from, &to] { read(from, to); });
  }

  void write(End& from, End& to, std::string_view bytes) {
    while (!bytes.empty()) {
      const Channel::Progress progress = to.channel.write(bytes);
      if (progress.bytes == 0)
        return wait_or_close(to, progress, [this, &from, &to, bytes] { write(from, to, bytes); });
      bytes.remove_prefix(progress.bytes);
    }
    soon([this, &from, &to] { read(from, to); });
  }

  // Runs the step after the other connections have had their turn.
  void soon(std::function<void()> step) {
    asio::post(impl_.loop, lifetime_.guard(std::move(step)));
  }

  void wait_or_close(End& end, const Channel::Progress& progress, std::function<void()> step) {
    if (!progress.wait) return close();
    end.socket.async_wait(*progress.wait,
                          lifetime_.guard([step = std::move(step)](std::error_code) { step(); }));
  }

  void close() { impl_.connections.erase(place_); }

  Impl& impl_;
  Place place_;
  End client_;
  End server_;
  OriginSearch origin_;
  ConnectionLimiter::Slot slot_{[this] { close(); }};
  asio::steady_timer timer_;
  Lifetime lifetime_;
};

GuardingRelay::GuardingRelay(const HostPort& bind_to, const HostPort& server,
                             const std::optional<Tls>& tls)
    : impl_(std::make_unique<Impl>(bind_to, server, tls)) {
  Impl& impl = *impl_;
  impl.acceptor.open({[&impl](tcp::socket socket, const std::string& from) {
    const auto place = impl.connections.emplace(impl.connections.end(), impl, std::move(socket));
    place->start(place, from);
  }});
  impl.thread = std::thread([&impl] { impl.loop.run(); });
}

GuardingRelay::~GuardingRelay() {
  impl_->loop.stop();
  impl_->thread.join();
}

}  // namespace ferry
