#include "coordinator/stored/revocations.h"

namespace ferry {

Revocations::Revocations(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  for (const auto& entry : entries) {
    if (entry.first.starts_with(kPrefix)) recorded_.insert(entry.first.substr(strlen(kPrefix)));
  }
  unstored_ = recorded_;
  if (!context.options.pool_revocations) return;
  record();
  lifetime_.every(context.runtime, kCostlyPeriod, [this] { record(); });
}

void Revocations::record() {
  if (!context_.options.pool_revocations) return;
  for (const std::string& digest : context_.options.pool_revocations(recorded_)) {
    if (!recorded_.insert(digest).second) continue;
    unstored_.insert(digest);
    context_.history.write({record_of(digest)});
  }
  store();
}

void Revocations::restate() {
  for (const std::string& digest : recorded_) {
    context_.election.write_at_leisure(
        [this, digest] { context_.history.write({record_of(digest)}); });
  }
}

void Revocations::store() {
  if (is_storing_ || unstored_.empty() || !context_.farm.store_is_marked()) return;
  is_storing_ = true;
  const std::string folder = context_.store.keys().revoked();
  const std::string next = has_listed_ ? *unstored_.begin() : "";
  const auto hear = lifetime_.guard([this, folder, next](const ObjectStore::Answer& answer) {
    is_storing_ = false;
    if (!answer.ok()) return;
    has_listed_ = true;
    unstored_.erase(next);
    for (const auto& entry : answer.entries) unstored_.erase(entry.key.substr(folder.size()));
    store();
  });
  if (!has_listed_) return list_all(context_.store.link(), folder, hear);
  context_.store.link().put(folder + next, std::make_shared<const Bytes>(), hear);
}

}  // namespace ferry
