#pragma once

#include <openssl/types.h>

#include <asio/ip/tcp.hpp>
#include <optional>
#include <span>

namespace ferry {

// A server's end of a connection, with TLS or without. Nothing here blocks.
class Channel {
 public:
  // With no bytes and nothing to wait for, the connection is over.
  struct Progress {
    size_t bytes = 0;
    std::optional<asio::socket_base::wait_type> wait;
  };

  Channel(asio::ip::tcp::socket socket, SSL_CTX* tls);

  asio::ip::tcp::socket& socket() { return socket_; }

  // The first reads shake hands.
  Progress read(std::span<char> into);
  // After a wait, call it again with the same bytes.
  Progress write(std::string_view bytes);

 private:
  Progress tls_progress(int outcome) const;

  asio::ip::tcp::socket socket_;
  std::shared_ptr<SSL> tls_;
};

}  // namespace ferry
