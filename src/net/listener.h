#pragma once

#include <asio/ip/tcp.hpp>
#include <list>

#include "net/asio_runtime.h"
#include "net/framing.h"
#include "net/host_port.h"

namespace ferry {

// The receiving half of TcpTransport. All connections are read through one buffer, so an idle one
// takes a few hundred bytes. One that talks nonsense, or says nothing at all, is closed.
class Listener {
 public:
  Listener(AsioRuntime& runtime, const HostPort& bind_to, int buffer_bytes);

  uint16_t port() const { return acceptor_.local_endpoint().port(); }
  void start(std::function<void(ByteView)> on_message);

 private:
  struct Connection {
    explicit Connection(asio::ip::tcp::socket accepted) : socket(std::move(accepted)) {}

    asio::ip::tcp::socket socket;
    FrameReader frames;
    Lifetime lifetime;
  };
  using Place = std::list<Connection>::iterator;

  void accept_next();
  void admit(asio::ip::tcp::socket socket);
  void read_when_ready(Place connection);
  void read(Place connection);
  void complain(const std::string& line);

  AsioRuntime& runtime_;
  asio::ip::tcp::acceptor acceptor_;
  std::function<void(ByteView)> on_message_;
  std::list<Connection> connections_;
  Bytes buffer_;
  Instant last_complaint_;
  Lifetime lifetime_;
};

}  // namespace ferry
