#include "net/receive_buffers.h"

#include <netinet/tcp.h>

#include "net/socket_options.h"

namespace ferry {

ReceiveBuffers::Buffer::~Buffer() { all_.growth_ -= growth_; }

void ReceiveBuffers::Buffer::note_read(asio::ip::tcp::socket& socket, size_t bytes) {
  const Limits& limits = all_.limits_;
  const size_t growth = size_t{2} * (limits.full_bytes - limits.first_bytes);
  const bool has_much_to_carry = 4 * bytes >= static_cast<size_t>(limits.first_bytes);
  if (growth_ == growth || !has_much_to_carry || all_.growth_ + growth > limits.all_growth) return;
  set_option(socket, SOL_SOCKET, SO_RCVBUF, limits.full_bytes);
  set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, 2 * limits.full_bytes);
  growth_ = growth;
  all_.growth_ += growth;
}

}  // namespace ferry
