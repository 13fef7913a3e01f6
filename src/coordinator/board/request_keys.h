#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace ferry {

// Says which job or sequence has each request key. Both kinds are in this one table, so a key that
// has made either can never make the other.
class RequestKeys {
 public:
  // Returns zero if nothing has the key.
  uint32_t find(const std::string& key) const {
    const auto found = numbers_.find(key);
    return found == numbers_.end() ? 0 : found->second;
  }
  const std::map<std::string, uint32_t>& all() const { return numbers_; }

  void give(const std::string& key, uint32_t number) { numbers_[key] = number; }
  // A job that was restarted, or taken back from the workers, may share its key with a later one,
  // which then keeps it.
  void take_back(const std::string& key, uint32_t number) {
    if (find(key) == number) numbers_.erase(key);
  }

 private:
  std::map<std::string, uint32_t> numbers_;
};

}  // namespace ferry
