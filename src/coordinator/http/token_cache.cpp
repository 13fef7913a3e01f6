#include "coordinator/http/token_cache.h"

#include <thread>

#include "base/error.h"

namespace ferry {
namespace {

using namespace std::chrono_literals;

constexpr auto kPatience = 1s;

// The thread is detached, so that a hung disk cannot keep the coordinator from stopping.
auto start_reading(const TokenStore& store) {
  std::packaged_task<std::vector<TokenStore::Entry>()> read([store] { return store.entries(); });
  auto entries = read.get_future().share();
  std::thread(std::move(read)).detach();
  return entries;
}

}  // namespace

std::optional<pb::Caller> TokenCache::bearer_of(std::string_view token) const {
  const std::lock_guard lock(mutex_);
  if (overdue_.valid() && overdue_.wait_for(0s) == std::future_status::ready)
    finished_ = std::move(overdue_);
  if (!overdue_.valid()) {
    Reading reading = start_reading(store_);
    if (reading.wait_for(kPatience) == std::future_status::ready) {
      finished_ = std::move(reading);
    } else {
      overdue_ = std::move(reading);
    }
  }
  std::optional<pb::Caller> bearer;
  if (finished_.valid()) bearer = TokenStore::bearer_among(finished_.get(), token);
  if (!bearer && overdue_.valid()) throw Failure("{}: its disk hangs", store_.file().string());
  return bearer;
}

}  // namespace ferry
