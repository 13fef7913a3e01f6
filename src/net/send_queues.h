#pragma once

#include <unordered_map>

#include "runtime/runtime.h"

namespace ferry {

// What the kernel still holds of the bytes that were written to a socket.
size_t unacknowledged_bytes(int socket);

// Bounds what the kernel holds for all of a node's outgoing links together, since that counts
// against its memory. Each link may always have kLeastBytes there, so that links which are stalled
// can slow the others, but cannot stop them.
class SendQueues {
 public:
  static constexpr size_t kLeastBytes = 8 << 10;
  // A link that was given too little room should ask again after this long.
  static constexpr Duration kRetryPeriod = 5ms;

  // The kernel itself holds each link to `most_each`.
  SendQueues(size_t most_each, size_t most_in_all)
      : most_each_(most_each), most_in_all_(most_in_all) {}

  // How many of `wanted` bytes the socket may be given now.
  size_t room(int socket, size_t wanted, Instant now);
  void note_written(int socket, size_t bytes);
  // Call it before the socket is closed.
  void forget(int socket);

 private:
  bool has_room_to_fill(int socket);
  void measure(int socket, size_t& queued);

  const size_t most_each_;
  const size_t most_in_all_;
  // These are upper bounds, because the kernel is asked only when they come near the limit.
  std::unordered_map<int, size_t> queued_;
  size_t all_queued_ = 0;
  Instant next_survey_;
};

}  // namespace ferry
