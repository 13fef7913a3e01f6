#include "net/connection_limiter.h"

#include <algorithm>

namespace ferry {

void ConnectionLimiter::Slot::enter(ConnectionLimiter& limiter, const std::string& party) {
  leave();
  if (limiter.free_slots_ == 0) evict(limiter.quietest_of_the_largest_party());
  --limiter.free_slots_;
  limiter_ = &limiter;
  party_ = limiter.parties_.try_emplace(party).first;
  place_ = party_->second.insert(party_->second.end(), this);
}

void ConnectionLimiter::Slot::hold(uint64_t bytes) {
  if (limiter_ == nullptr) return;
  party_->second.splice(party_->second.end(), party_->second, place_);
  if (held_ == 0 && bytes > 0) held_since_ = std::chrono::steady_clock::now();
  ConnectionLimiter& limiter = *limiter_;
  limiter.held_ += bytes - held_;
  held_ = bytes;
  while (limiter.held_ > limiter.most_bytes_) evict(limiter.worst_hoarder());
}

void ConnectionLimiter::Slot::leave() {
  if (limiter_ == nullptr) return;
  limiter_->held_ -= held_;
  ++limiter_->free_slots_;
  party_->second.erase(place_);
  if (party_->second.empty()) limiter_->parties_.erase(party_);
  held_ = 0;
  limiter_ = nullptr;
}

ConnectionLimiter::Slot& ConnectionLimiter::quietest_of_the_largest_party() {
  const auto size = [](const auto& party) { return party.second.size(); };
  return *std::ranges::max_element(parties_, {}, size)->second.front();
}

ConnectionLimiter::Slot& ConnectionLimiter::worst_hoarder() {
  const auto now = std::chrono::steady_clock::now();
  const auto byte_seconds = [now](const Slot* slot) {
    return static_cast<double>(slot->held_) *
           std::chrono::duration<double>(now - slot->held_since_).count();
  };
  Slot* worst = parties_.begin()->second.front();
  for (const auto& party : parties_) {
    worst =
        std::ranges::max(worst, std::ranges::max(party.second, {}, byte_seconds), {}, byte_seconds);
  }
  return *worst;
}

// The call may destroy the seat.
void ConnectionLimiter::evict(Slot& slot) {
  slot.leave();
  std::function(slot.on_evicted_)();
}

}  // namespace ferry
