#include "net/room.h"

#include <algorithm>

namespace ferry {

void Room::Seat::enter(Room& room, const std::string& party) {
  leave();
  if (room.free_seats_ == 0) evict(room.quietest_of_the_largest_party());
  --room.free_seats_;
  room_ = &room;
  party_ = room.parties_.try_emplace(party).first;
  place_ = party_->second.insert(party_->second.end(), this);
}

void Room::Seat::hold(uint64_t bytes) {
  if (room_ == nullptr) return;
  party_->second.splice(party_->second.end(), party_->second, place_);
  if (held_ == 0 && bytes > 0) held_since_ = std::chrono::steady_clock::now();
  Room& room = *room_;
  room.held_ += bytes - held_;
  held_ = bytes;
  while (room.held_ > room.most_bytes_) evict(room.worst_hoarder());
}

void Room::Seat::leave() {
  if (room_ == nullptr) return;
  room_->held_ -= held_;
  ++room_->free_seats_;
  party_->second.erase(place_);
  if (party_->second.empty()) room_->parties_.erase(party_);
  held_ = 0;
  room_ = nullptr;
}

Room::Seat& Room::quietest_of_the_largest_party() {
  const auto size = [](const auto& party) { return party.second.size(); };
  return *std::ranges::max_element(parties_, {}, size)->second.front();
}

Room::Seat& Room::worst_hoarder() {
  const auto now = std::chrono::steady_clock::now();
  const auto byte_seconds = [now](const Seat* seat) {
    return static_cast<double>(seat->held_) *
           std::chrono::duration<double>(now - seat->held_since_).count();
  };
  Seat* worst = parties_.begin()->second.front();
  for (const auto& party : parties_) {
    worst =
        std::ranges::max(worst, std::ranges::max(party.second, {}, byte_seconds), {}, byte_seconds);
  }
  return *worst;
}

// The call may destroy the seat.
void Room::evict(Seat& seat) {
  seat.leave();
  std::function(seat.on_evicted_)();
}

}  // namespace ferry
