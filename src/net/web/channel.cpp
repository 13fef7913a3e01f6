#include "net/web/channel.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include "net/openssl.h"

namespace ferry {
namespace {

using Socket = asio::socket_base;

Channel::Progress plain_progress(ssize_t outcome, Socket::wait_type wait) {
  if (outcome >= 0) return {static_cast<size_t>(outcome)};
  if (errno == EAGAIN || errno == EINTR) return {0, wait};
  return {};
}

}  // namespace

Channel::Channel(int socket, SSL_CTX* tls, End end) : socket_(socket) {
  if (tls == nullptr) return;
  tls_ = owned(SSL_new(tls), SSL_free);
  checked(SSL_set_fd(tls_.get(), socket_));
  if (end == End::kServer) {
    SSL_set_accept_state(tls_.get());
  } else {
    SSL_set_connect_state(tls_.get());
  }
}

Channel::Progress Channel::shake_hands() { return tls_progress(SSL_do_handshake(tls_.get())); }

bool Channel::has_agreed_protocol() const {
  const unsigned char* name = nullptr;
  unsigned int length = 0;
  if (tls_) SSL_get0_alpn_selected(tls_.get(), &name, &length);
  return length > 0;
}

Channel::Progress Channel::read(std::span<char> into) {
  if (tls_) return tls_progress(SSL_read(tls_.get(), into.data(), static_cast<int>(into.size())));
  return plain_progress(recv(socket_, into.data(), into.size(), 0), Socket::wait_read);
}

Channel::Progress Channel::write(std::string_view bytes) {
  if (tls_) {
    return tls_progress(SSL_write(tls_.get(), bytes.data(), static_cast<int>(bytes.size())));
  }
  return plain_progress(send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL),
                        Socket::wait_write);
}

Channel::Progress Channel::tls_progress(int outcome) const {
  if (outcome > 0) return {static_cast<size_t>(outcome)};
  const int error = SSL_get_error(tls_.get(), outcome);
  ERR_clear_error();  // Otherwise the error would be blamed on the next connection.
  if (error == SSL_ERROR_WANT_READ) return {0, Socket::wait_read};
  if (error == SSL_ERROR_WANT_WRITE) return {0, Socket::wait_write};
  return {};
}

}  // namespace ferry
