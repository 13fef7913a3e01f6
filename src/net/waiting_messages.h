#pragma once

#include <vector>

#include "runtime/runtime.h"

namespace ferry {

// When each of a link's messages was sent, for as long as its peer's kernel has not acknowledged
// it. Places on the link are counted in bytes of the wire.
class WaitingMessages {
 public:
  void note_sent(Instant now) { messages_.push_back({now}); }
  // Says where the next message ends.
  void note_framed(uint64_t end) { messages_[framed_++].end = end; }
  void note_acknowledged(uint64_t end);

  std::optional<Instant> oldest() const;
  // When the oldest was sent that `take_sent_by` has not yet counted.
  std::optional<Instant> oldest_uncounted() const;
  // Counts each message only once.
  size_t take_sent_by(Instant time);

 private:
  struct Message {
    Instant sent;
    uint64_t end = 0;
  };

  std::vector<Message> messages_;
  size_t framed_ = 0;  // These two are numbers of messages, from the front.
  size_t counted_ = 0;
};

}  // namespace ferry
