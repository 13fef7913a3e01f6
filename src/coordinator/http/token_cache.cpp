#include "coordinator/http/token_cache.h"

#include <thread>

#include "base/error.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 1s;

// The thread is detached, so that a hung disk cannot keep the coordinator from stopping.
auto start_reading(const TokenStore& store) {
  std::packaged_task<TokenStore::Contents()> read([store] { return store.read(); });
  auto contents = read.get_future();
  std::thread(std::move(read)).detach();
  return contents;
}

}  // namespace

void TokenCache::take_reading() const try {
  TokenStore::Contents read = reading_.get();
  entries_ = std::move(read.entries);
  revoke(read.revoked);
  trouble_.clear();
} catch (const Error& error) {
  trouble_ = error.what();
}

void TokenCache::refresh() const {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return;
    take_reading();
  }
  reading_ = start_reading(store_);
  if (reading_.wait_for(kPatience) == std::future_status::ready) return take_reading();
  trouble_ = store_.file().string() + ": its disk hangs";
}

std::optional<pb::Caller> TokenCache::bearer_of(std::string_view token) const {
  const std::lock_guard lock(mutex_);
  refresh();
  const std::lock_guard revoked_lock(revoked_mutex_);
  if (revoked_.contains(sha256(bytes_of(token)))) return std::nullopt;
  std::optional<pb::Caller> bearer = TokenStore::bearer_among(entries_, token);
  if (!bearer && !trouble_.empty()) throw Failure("{}", trouble_);
  return bearer;
}

TokenCache::Report TokenCache::report() const {
  const std::lock_guard lock(mutex_);
  refresh();
  const std::lock_guard revoked_lock(revoked_mutex_);
  return {revoked_, trouble_};
}

void TokenCache::revoke(const std::set<Bits256>& digests) const {
  const std::lock_guard lock(revoked_mutex_);
  revoked_.insert(digests.begin(), digests.end());
}

}  // namespace ferry
