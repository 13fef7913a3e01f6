#include "net/waiting_messages.h"

#include <algorithm>

namespace ferry {

void WaitingMessages::note_acknowledged(uint64_t end) {
  size_t gone = 0;
  while (gone < framed_ && messages_[gone].end <= end) ++gone;
  messages_.erase(messages_.begin(), messages_.begin() + static_cast<ptrdiff_t>(gone));
  framed_ -= gone;
  counted_ -= std::min(counted_, gone);
}

std::optional<Instant> WaitingMessages::oldest() const {
  if (messages_.empty()) return std::nullopt;
  return messages_.front().sent;
}

std::optional<Instant> WaitingMessages::oldest_uncounted() const {
  if (counted_ == messages_.size()) return std::nullopt;
  return messages_[counted_].sent;
}

size_t WaitingMessages::take_sent_by(Instant time) {
  const size_t before = counted_;
  while (counted_ < messages_.size() && messages_[counted_].sent <= time) ++counted_;
  return counted_ - before;
}

}  // namespace ferry
