#pragma once

#include <asio/ip/tcp.hpp>

#include "net/link_sizes.h"

namespace ferry {

// Bounds what the kernel holds for all of a node's incoming links together, since that counts
// against its memory. A link begins with a small buffer, and gets a full one when it has much to
// carry, while there is room. No buffer shrinks, since its peer may use any room that was offered.
class ReceiveBuffers {
 public:
  // One link's buffer. It must not outlive its ReceiveBuffers.
  class Buffer {
   public:
    explicit Buffer(ReceiveBuffers& all) : all_(all) {}
    Buffer(const Buffer&) = delete;
    ~Buffer();

    // Call it after each read from a peer that has proved itself.
    void note_read(asio::ip::tcp::socket& socket, size_t bytes);

   private:
    ReceiveBuffers& all_;
    size_t growth_ = 0;
  };

  explicit ReceiveBuffers(const LinkSizes& sizes) : sizes_(sizes) {}

 private:
  const LinkSizes sizes_;
  size_t growth_ = 0;
};

}  // namespace ferry
