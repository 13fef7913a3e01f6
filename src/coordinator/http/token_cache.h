#pragma once

#include <future>
#include <mutex>

#include "coordinator/http/token_store.h"

namespace ferry {

// Answers for a TokenStore without depending on its disk. The file is read afresh for every
// question, on another thread, so a change counts at once. If the disk hangs, one question waits
// for a second, and until the disk answers the tokens that were last read stay valid.
class TokenCache {
 public:
  explicit TokenCache(TokenStore store) : store_(std::move(store)) {}

  // Throws an Error if the file cannot be read. It also throws for an unknown token while the disk
  // hangs, since that token may be new.
  std::optional<pb::Caller> bearer_of(std::string_view token) const;

 private:
  using Reading = std::shared_future<std::vector<TokenStore::Entry>>;

  const TokenStore store_;
  mutable std::mutex mutex_;
  mutable Reading finished_;
  mutable Reading overdue_;
};

}  // namespace ferry
