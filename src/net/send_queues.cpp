#include "net/send_queues.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <limits>

namespace ferry {

size_t unacknowledged_bytes(int socket) {
  int bytes = 0;
  return ioctl(socket, SIOCOUTQ, &bytes) == 0 ? bytes : std::numeric_limits<size_t>::max();
}

size_t SendQueues::room(int socket, size_t wanted, Instant now) {
  if (!has_room_to_fill(socket) && now >= next_survey_) {
    next_survey_ = now + kRetryPeriod;
    for (auto& [other, queued] : queued_) measure(other, queued);
  }
  if (has_room_to_fill(socket)) return wanted;
  size_t& own = queued_[socket];
  measure(socket, own);
  return std::min(wanted, kLeastBytes - std::min(kLeastBytes, own));
}

void SendQueues::note_written(int socket, size_t bytes) {
  size_t& queued = queued_[socket];
  const size_t added = std::min(bytes, most_each_ - queued);
  queued += added;
  all_queued_ += added;
}

void SendQueues::forget(int socket) {
  if (const auto entry = queued_.extract(socket)) all_queued_ -= entry.mapped();
}

bool SendQueues::has_room_to_fill(int socket) {
  return all_queued_ - queued_[socket] + most_each_ <= most_in_all_;
}

void SendQueues::measure(int socket, size_t& queued) {
  if (queued == 0) return;
  const size_t gone = queued - std::min(queued, unacknowledged_bytes(socket));
  queued -= gone;
  all_queued_ -= gone;
}

}  // namespace ferry
