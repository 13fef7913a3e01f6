#pragma once

#include "net/acceptor.h"
#include "net/connection_limiter.h"
#include "net/framing.h"
#include "net/link_tls.h"
#include "net/receive_buffers.h"
#include "runtime/asio_runtime.h"

namespace ferry {

// The receiving half of TcpTransport. All connections are read through one buffer, so an idle one
// takes little memory. A connection that talks nonsense, or is slow to prove itself, is closed.
// Strangers, handshakes and peers each have a limit of their own, so a connection can never take
// the place of one that has got further.
class Listener {
 public:
  static constexpr size_t kMostStrangers = 128;

  struct Limits {
    LinkSizes links;
    size_t handshakes = 0;
    size_t peers = 0;
    uint64_t unfinished_bytes = 0;  // Of all the messages that are on their way in.
  };

  Listener(AsioRuntime& runtime, const HostPort& bind_to, const Limits& limits);

  uint16_t port() const { return acceptor_.port(); }
  // Without TLS, whoever says hello is a peer, unless `is_sound` refuses its first message.
  void start(const LinkTls* tls, std::function<void(ByteView)> on_message,
             std::function<bool(ByteView)> is_sound);

 private:
  struct Connection {
    Connection(asio::ip::tcp::socket accepted, std::string address, ReceiveBuffers& buffers)
        : socket(std::move(accepted)), from(std::move(address)), buffer(buffers) {}

    asio::ip::tcp::socket socket;
    std::string from;
    ReceiveBuffers::Buffer buffer;
    std::unique_ptr<TlsSession> tls;
    FrameReader frames;
    bool has_made_sense = false;
    std::optional<ConnectionLimiter::Slot> slot;
    std::unique_ptr<asio::steady_timer> time_to_prove;
    Lifetime lifetime;
  };
  using Place = std::list<Connection>::iterator;

  void admit(asio::ip::tcp::socket socket, const std::string& from);
  void read(Place connection);
  bool hear_records(Connection& connection, ByteView bytes);
  bool hear_frames(Connection& connection, ByteView bytes);

  AsioRuntime& runtime_;
  Acceptor acceptor_;
  const LinkTls* tls_ = nullptr;
  std::function<void(ByteView)> on_message_;
  std::function<bool(ByteView)> is_sound_;
  ConnectionLimiter strangers_;
  ConnectionLimiter handshakes_;
  ConnectionLimiter peers_;
  ReceiveBuffers kernel_buffers_;
  std::list<Connection> connections_;
  Bytes buffer_;
};

}  // namespace ferry
