#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <string>

namespace ferry {

// A limit on connections, and on the memory that they hold, which never turns a newcomer away:
// whoever could fill the room would then own it. Instead, the party with the most seats loses the
// one that has been quiet the longest. For memory, the one goes that has held the most for longest.
class Room {
 public:
  // A connection has one, in one room at a time. Entering and holding may evict anyone, the caller
  // included, who is out of the room by the time that it is told.
  class Seat {
   public:
    explicit Seat(std::function<void()> on_evicted) : on_evicted_(std::move(on_evicted)) {}
    ~Seat() { leave(); }
    Seat(const Seat&) = delete;
    Seat& operator=(const Seat&) = delete;

    bool is_in(const Room& room) const { return room_ == &room; }
    // A party is an address, or a person.
    void enter(Room& room, const std::string& party);
    // All that it holds now. This is also its sign of life.
    void hold(uint64_t bytes);
    void leave();

   private:
    friend class Room;

    std::function<void()> on_evicted_;
    Room* room_ = nullptr;
    std::map<std::string, std::list<Seat*>>::iterator party_;
    std::list<Seat*>::iterator place_;
    uint64_t held_ = 0;
    std::chrono::steady_clock::time_point held_since_;
  };

  // It must outlive its seats.
  Room(size_t seats, uint64_t bytes) : free_seats_(seats), most_bytes_(bytes) {}

 private:
  Seat& quietest_of_the_largest_party();
  Seat& worst_hoarder();
  static void evict(Seat& seat);

  size_t free_seats_;
  const uint64_t most_bytes_;
  uint64_t held_ = 0;
  std::map<std::string, std::list<Seat*>> parties_;  // In each, the quietest is first.
};

}  // namespace ferry
