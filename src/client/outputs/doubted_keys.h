#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <string>

namespace ferry {

// The keys of a bucket for which an old request may still arrive. A server without conditional
// writes would carry that out, and nothing shows which kind a server is. So the latest file of such
// a key is kept, and is checked again and again until the doubt ends. Any thread may use this, and
// it must last as long as the process.
class DoubtedKeys {
 public:
  using Clock = std::chrono::steady_clock;
  // Puts the file back, if an earlier one has replaced it. It must not throw.
  using Check = std::function<void()>;

  void doubt(const std::string& key, Clock::duration time);
  // `check` holds a temporary file of that size. It takes the place of the key's last one. It is
  // dropped if the key is not in doubt, or too much is kept already.
  void keep(const std::string& key, uint64_t bytes, Check check);

 private:
  struct Doubt {
    Clock::time_point until;
    Clock::time_point kept_since;
    uint64_t bytes = 0;
    Check check;
    bool is_watched = false;
  };

  void watch(const std::string& key);

  std::mutex mutex_;
  std::map<std::string, Doubt> doubts_;
};

}  // namespace ferry
