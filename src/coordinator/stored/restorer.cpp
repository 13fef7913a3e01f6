#include "coordinator/stored/restorer.h"

#include "coordinator/common/record_kinds.h"
#include "coordinator/stored/revocations.h"
#include "coordinator/stored/snapshot.h"
#include "coordinator/stored/store_choice.h"

namespace ferry {

Restorer::Restorer(Runtime& runtime, Election& election, StoreLink& store,
                   Election::Entries entries)
    : runtime_(runtime),
      election_(election),
      store_(store),
      old_(std::move(entries)),
      claim_(old_.contains(kClaimKey) ? old_.at(kClaimKey) : "") {
  empty_farm_.ParseFromString(old_.at(FarmState::kKey));
  store.open(empty_farm_.store());
  store.set_farm(empty_farm_.id());
  check_claim();
}

void Restorer::check_claim() {
  if (claim_.empty()) return give_up("an earlier version of Ferry began it");
  list_claims(store_, StoreKeys::around(claim_), or_give_up([this](const auto& claims) {
                if (claims.entries.empty() || claims.entries[0].key != claim_)
                  return give_up("its claim is no longer the store's latest");
                fetch();
              }));
}

// A backup that is still there after the claim has its pin too, for all that the old farm deletes.
void Restorer::fetch() {
  const auto take = [this](Result<Election::Entries> records) {
    if (!records.value) return give_up(records.error);
    new_ = std::move(*records.value);
    add_revocations();
  };
  store_.get(old_.at(kKey), std::nullopt, or_give_up([this, take](ObjectStore::Answer backup) {
               runtime_.offload(
                   Runtime::Pool::kCompute,
                   [bytes = std::move(backup.bytes)] { return decode_snapshot(bytes); },
                   lifetime_.guard(take));
             }));
}

void Restorer::add_revocations() {
  const std::string folder = StoreKeys::around(claim_).revoked();
  list_all(store_, folder, or_give_up([this, folder](const ObjectStore::Answer& revoked) {
             for (const ObjectStore::Entry& entry : revoked.entries)
               new_.insert(Revocations::record_of(entry.key.substr(folder.size())));
             finish();
           }));
}

void Restorer::finish() {
  pb::FarmRecord farm;
  farm.ParseFromString(new_[FarmState::kKey]);
  farm.set_store_number(farm.store_number() + 1);  // The same location may now have a copy.
  farm.clear_has_gone_back();
  farm.clear_lacks_keepers();
  farm.set_has_forgotten_scenes(empty_farm_.has_forgotten_scenes());
  farm.set_keeps_foreign_images(empty_farm_.keeps_foreign_images());
  FarmState state(farm);
  state.set_store(empty_farm_.store());
  state.set_outputs(empty_farm_.outputs());  // A drill must not write to the real farm's.
  new_[FarmClock::kKey] = FarmClock::started_afresh(new_).SerializeAsString();
  runtime_.info("restoring {} records from {}", new_.size(), old_.at(kKey));
  replace_records({{FarmState::kKey, state.serialized()},
                   {StoreClaim::kKey, claim_},
                   {StoreClaim::kInheritingKey, "yes"},
                   {kFoundedAsKey, std::to_string(empty_farm_.id())},
                   {kClaimKey, std::nullopt}});
}

// The next leader withdraws the claim.
void Restorer::give_up(const std::string& why) {
  runtime_.warn("the restore is given up: {}", why);
  new_.clear();
  replace_records({});
}

void Restorer::replace_records(Election::Writes last) {
  constexpr RecordKind kUnknown{.is_restored = true, .is_kept = false};
  Election::Writes changes;
  for (const auto& [key, value] : old_) {
    if (!kind_of_record(key).value_or(kUnknown).is_kept) changes[key] = std::nullopt;
  }
  for (auto& [key, value] : new_) {
    if (kind_of_record(key).value_or(kUnknown).is_restored) changes[key] = std::move(value);
  }
  for (auto& change : changes) election_.write({std::move(change)}, [] {});
  last[kKey] = std::nullopt;
  election_.write(std::move(last), [this] {
    runtime_.after({}, lifetime_.guard([this] { election_.start_over(); }));
  });
}

ObjectStore::Done Restorer::or_give_up(ObjectStore::Done then) {
  return lifetime_.guard([this, then = std::move(then)](ObjectStore::Answer answer) {
    if (!answer.ok()) return give_up(answer.error);
    then(std::move(answer));
  });
}

}  // namespace ferry
