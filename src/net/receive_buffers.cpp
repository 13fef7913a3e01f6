#include "net/receive_buffers.h"

#include <netinet/tcp.h>

#include "net/socket_options.h"

namespace ferry {

ReceiveBuffers::Buffer::~Buffer() { all_.growth_ -= growth_; }

void ReceiveBuffers::Buffer::note_read(asio::ip::tcp::socket& socket, size_t bytes) {
  const LinkSizes& sizes = all_.sizes_;
  const size_t growth = sizes.growth();
  if (growth_ == growth || !sizes.lets_grow(bytes, all_.growth_)) return;
  set_option(socket, SOL_SOCKET, SO_RCVBUF, sizes.grown_bytes);
  set_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, 2 * sizes.grown_bytes);
  growth_ = growth;
  all_.growth_ += growth;
}

}  // namespace ferry
