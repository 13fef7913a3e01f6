#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace ferry {

// How a node divides the kernel's memory for sockets among its links. The load simulator's network
// follows the same figures. The kernel doubles each buffer, for its own records, and offers a
// window of about the size that it was asked for.
struct LinkSizes {
  // The peers of a link that begins with a smaller buffer are never offered a larger window.
  static constexpr int kUnscaledWindow = 64 << 10;

  // One end of one link.
  struct End {
    int buffer_bytes = 0;
    // A limit for the link's life. A packet is also never over half of the largest window so far.
    std::optional<int> packet_bytes;
  };

  // `socket_bytes` is for both directions.
  static LinkSizes of_worker(uint64_t socket_bytes);
  static LinkSizes of_coordinator();

  // What an incoming link that grows takes of `all_growth`.
  size_t growth() const { return size_t{2} * (grown_bytes - incoming.buffer_bytes); }
  // Whether a link grows that has brought so much in one read, if the others have taken `taken`.
  bool lets_grow(size_t bytes, size_t taken) const {
    return 4 * bytes >= static_cast<size_t>(incoming.buffer_bytes) &&
           taken + growth() <= all_growth;
  }

  uint64_t socket_bytes = 0;
  End outgoing;
  size_t all_outgoing = 0;  // See SendQueues.
  End incoming;             // As it begins.
  int grown_bytes = 0;      // See ReceiveBuffers.
  size_t all_growth = 0;
};

}  // namespace ferry
