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
class ConnectionLimiter {
 public:
  // A connection has one, in one room at a time. Entering and holding may evict anyone, the caller
  // included, who is out of the room by the time that it is told.
  class Slot {
   public:
    explicit Slot(std::function<void()> on_evicted) : on_evicted_(std::move(on_evicted)) {}
    ~Slot() { leave(); }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;

    bool is_in(const ConnectionLimiter& limiter) const { return limiter_ == &limiter; }
    // A party is an address, or a person.
    void enter(ConnectionLimiter& limiter, const std::string& party);
    // All that it holds now. This is also its sign of life.
    void hold(uint64_t bytes);
    void leave();

   private:
    friend class ConnectionLimiter;

    std::function<void()> on_evicted_;
    ConnectionLimiter* limiter_ = nullptr;
    std::map<std::string, std::list<Slot*>>::iterator party_;
    std::list<Slot*>::iterator place_;
    uint64_t held_ = 0;
    std::chrono::steady_clock::time_point held_since_;
  };

  // It must outlive its seats.
  ConnectionLimiter(size_t slots, uint64_t bytes) : free_slots_(slots), most_bytes_(bytes) {}

 private:
  Slot& quietest_of_the_largest_party();
  Slot& worst_hoarder();
  static void evict(Slot& slot);

  size_t free_slots_;
  const uint64_t most_bytes_;
  uint64_t held_ = 0;
  std::map<std::string, std::list<Slot*>> parties_;  // In each, the quietest is first.
};

}  // namespace ferry
