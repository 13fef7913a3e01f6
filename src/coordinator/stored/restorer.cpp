#include "coordinator/stored/restorer.h"

#include "coordinator/membership/membership.h"
#include "coordinator/stored/snapshot.h"

namespace ferry {

Restorer::Restorer(const CoordinatorOptions& options, Runtime& runtime, Election& election,
                   StoreLink& store, Election::Entries entries)
    : runtime_(runtime), election_(election), store_(store), old_(std::move(entries)) {
  farm_.ParseFromString(old_.at(FarmState::kKey));
  location_ = options.store.empty() ? farm_.store() : options.store;
  store.open(location_);
  fetch();
}

void Restorer::fetch() {
  const auto take = [this](Result<Election::Entries> records) {
    if (!records.value) return retry(records.error);
    new_ = std::move(*records.value);
    farm_.ParseFromString(new_[FarmState::kKey]);
    claim();
  };
  store_.get(old_.at(kKey), std::nullopt, or_retry([this, take](ObjectStore::Answer backup) {
               runtime_.offload(
                   Runtime::Pool::kCompute,
                   [bytes = std::move(backup.bytes)] { return decode_snapshot(bytes); },
                   lifetime_.guard(take));
             }));
}

std::string Restorer::latest_claim(const std::vector<ObjectStore::Entry>& entries) {
  for (const ObjectStore::Entry& entry : entries) {
    const std::string name = entry.key.substr(entry.key.rfind('/') + 1);
    if (name.find_first_not_of("0123456789abcdef") == 8 && name[8] == '.') return entry.key;
  }
  return {};
}

void Restorer::claim() {
  const StoreKeys keys(farm_.id());
  store_.list(keys.claims(), "", or_retry([this, keys](const ObjectStore::Answer& earlier) {
                const std::string key = keys.claim_after(
                    latest_claim(earlier.entries),
                    StoreKeys::backup_at(old_.at(kKey)).value_or(StoreKeys::Backup{}).name);
                store_.put(key, std::make_shared<const Bytes>(),
                           or_retry([this, key](const auto&) { replace_records(key); }));
              }));
}

void Restorer::replace_records(const std::string& claim) {
  Election::Writes changes;
  for (const auto& entry : old_) changes[entry.first] = std::nullopt;
  for (auto& [key, value] : new_) {
    if (!key.starts_with(Membership::kPrefix)) changes[key] = std::move(value);
  }
  farm_.set_store(location_);
  const Election::Writes last = {
      {FarmState::kKey, farm_.SerializeAsString()}, {kClaimKey, claim}, {kKey, std::nullopt}};
  for (auto& change : changes) {
    if (!last.contains(change.first)) election_.write({std::move(change)}, [] {});
  }
  election_.write(last, [this] {
    runtime_.info("restored {} records from {}", new_.size(), old_.at(kKey));
    runtime_.after({}, lifetime_.guard([this] { election_.start_over(); }));
  });
}

ObjectStore::Done Restorer::or_retry(ObjectStore::Done then) {
  return lifetime_.guard([this, then = std::move(then)](ObjectStore::Answer answer) {
    if (!answer.ok()) return retry(answer.error);
    then(std::move(answer));
  });
}

void Restorer::retry(const std::string& why) {
  runtime_.warn("the backup cannot be restored yet: {}", why);
  runtime_.after(kRepairDelay, lifetime_.guard([this] { fetch(); }));
}

}  // namespace ferry
