#pragma once

#include <atomic>

#include "coordinator/http/token_cache.h"
#include "runtime/runtime.h"
#include "store/metadata.h"

namespace ferry {

// Shares revocations among the coordinators, through etcd. Every second each adds those of its own
// file, and takes the others'. So once any coordinator has read that a token is revoked, all refuse
// it for good, even one whose file is old or cannot be read. Use it only on the loop.
class RevocationList {
 public:
  RevocationList(std::shared_ptr<TokenCache> tokens, Runtime& runtime, Metadata& metadata);

  // Until this is so, the tokens may include some that the farm has long refused. Any thread may
  // ask.
  bool has_been_read() const { return last_read_.load() != Clock::time_point(); }
  // Whether it was read in the last few seconds. Any thread may ask.
  bool is_fresh() const;

 private:
  using Clock = std::chrono::steady_clock;

  void review();
  void exchange(const TokenCache::Report& report);
  void take(const std::map<std::string, std::string>& entries);

  const std::shared_ptr<TokenCache> tokens_;
  Runtime& runtime_;
  Metadata& metadata_;
  std::set<Bits256> listed_;  // In etcd.
  std::atomic<Clock::time_point> last_read_{};
  Lifetime lifetime_;
};

}  // namespace ferry
