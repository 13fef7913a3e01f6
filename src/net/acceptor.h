#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include "net/host_port.h"
#include "net/link_sizes.h"
#include "runtime/runtime.h"

namespace ferry {

// A listening socket. The kernel holds a connection back until it has sent something, so a silent
// one costs nothing here, and an honest one can be judged as soon as it is accepted.
class Acceptor {
 public:
  struct Handlers {
    // The socket does not block. `from` is its peer's address, without the port.
    std::function<void(asio::ip::tcp::socket socket, const std::string& from)> on_connection;
    std::function<void(const std::string& why)> on_trouble = [](const std::string&) {};
  };

  // Throws Failure. Port 0 takes any free port. `link` is for links between nodes. The kernel
  // sizes any other connection.
  Acceptor(asio::io_context& loop, const HostPort& bind_to, std::optional<LinkSizes::End> link);

  uint16_t port() const { return port_; }
  // It accepts only so many in each turn of the loop, so that a flood cannot starve other work.
  void open(Handlers handlers, size_t most_in_a_turn = 1);

 private:
  void accept_next();
  void hand_over(asio::ip::tcp::socket socket);

  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  uint16_t port_ = 0;
  size_t most_in_a_turn_ = 1;
  Handlers handlers_;
  Lifetime lifetime_;
};

}  // namespace ferry
