#pragma once

#include <openssl/types.h>

#include <asio/socket_base.hpp>
#include <memory>
#include <optional>
#include <span>

namespace ferry {

// One end of a connection, with TLS or without, on a non-blocking socket that the caller owns.
class Channel {
 public:
  // With no bytes and nothing to wait for, the connection is over.
  struct Progress {
    size_t bytes = 0;
    std::optional<asio::socket_base::wait_type> wait;
  };

  enum class End { kServer, kClient };

  // `tls` is null for plain text.
  Channel(int socket, SSL_CTX* tls, End end);

  // Counts as one byte of progress once the TLS handshake is complete. Reads and writes also
  // shake hands if they must.
  Progress shake_hands();
  // Whether the two ends chose an application protocol in their handshake.
  bool has_agreed_protocol() const;
  Progress read(std::span<char> into);
  // After a wait, call it again with the same bytes.
  Progress write(std::string_view bytes);

 private:
  Progress tls_progress(int outcome) const;

  int socket_;
  std::shared_ptr<SSL> tls_;
};

}  // namespace ferry
