#pragma once

#include <chrono>
#include <functional>
#include <list>
#include <map>
#include <string>

namespace ferry {

// Limits connections, and the memory that they hold, without ever refusing a new one. Otherwise an
// attacker who filled the limit first would keep it. When the slots run out, the party with the
// most loses its quietest connection. When memory runs out, the connection that has held the most
// for the longest is evicted.
class ConnectionLimiter {
 public:
  // One connection's place in a limiter. `enter` and `hold` may evict any connection, the caller's
  // included. An evicted slot has left the limiter by the time that `on_evicted` is called.
  class Slot {
   public:
    explicit Slot(std::function<void()> on_evicted) : on_evicted_(std::move(on_evicted)) {}
    ~Slot() { leave(); }
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;

    bool is_in(const ConnectionLimiter& limiter) const { return limiter_ == &limiter; }
    // A party is an address, or a person.
    void enter(ConnectionLimiter& limiter, const std::string& party);
    // Sets the memory that the connection holds now, and marks it as active.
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

  // The limiter must outlive its slots.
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
