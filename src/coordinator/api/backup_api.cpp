#include "coordinator/api/backup_api.h"

#include "coordinator/stored/tombstones.h"

namespace ferry {

void BackupApi::handle(const pb::ApiRequest& request, const Reply& reply) {
  if (!context_.store.exists() && request.has_backups()) return reply.send({});
  if (!context_.store.exists())
    throw BadInput("a backup is kept in the farm's store, and this farm has none; see --store");
  if (request.has_change_backup() &&
      !StoreKeys::is_a_backups_name(request.change_backup().backup()))
    throw BadInput("a backup's name has 1 to 64 letters, digits, '-' and '_'");
  if (!context_.farm.store_is_marked() && context_.store.trouble.empty())
    throw NotYetKnown("the store is being marked as the farm's");
  const pb::BackupChange& change = request.change_backup();
  if (change.action() == pb::BackupChange::MAKE && maker_.is_making(change.backup()))
    return maker_.make(change, reply);
  // A listing that overlaps its work may lack a backup that it has made.
  if (request.has_change_backup() && maker_.puts_off(reply)) return;
  if (request.has_backups()) takeover_.require_an_outcome();
  const auto take = [=, this](const ObjectStore::Answer& backups) {
    context_.election.confirm(
        reply.catching([=, this] { dispatch(request, backups.entries, reply); }));
  };
  list_backups(context_.store.link(), unless_failed(reply, take));
}

void BackupApi::dispatch(const pb::ApiRequest& request, const Entries& backups,
                         const Reply& reply) {
  const std::string& name = request.change_backup().backup();
  const uint64_t farm = request.change_backup().action() == pb::BackupChange::RESTORE
                            ? request.change_backup().farm()
                            : 0;
  pb::ApiResponse all;
  std::vector<StoreKeys::Backup> named;
  const ObjectStore::Entry* own = nullptr;
  for (const ObjectStore::Entry& entry : backups) {
    const std::optional<StoreKeys::Backup> backup = StoreKeys::backup_at(entry.key);
    if (!backup || maker_.disowns(entry.key)) continue;
    pb::BackupInfo& info = *all.add_backups();
    info.set_backup(backup->name);
    info.set_farm(backup->farm);
    info.set_is_own(backup->farm == context_.farm.id());
    info.set_bytes(entry.bytes);
    if (backup->name == name && (farm == 0 || backup->farm == farm)) named.push_back(*backup);
    if (backup->name == name && info.is_own()) own = &entry;
  }
  if (request.has_backups()) return reply.send(std::move(all));
  if (maker_.puts_off(reply)) return;

  switch (request.change_backup().action()) {
    case pb::BackupChange::MAKE:
      if (own != nullptr) return acknowledge(*own, reply);
      return maker_.make(request.change_backup(), reply);
    case pb::BackupChange::REMOVE:
      if (own == nullptr && !named.empty()) throw BadInput("backup {} is another farm's", name);
      std::erase_if(named, [&](const auto& backup) { return backup.farm != context_.farm.id(); });
      return remove(name, named, reply);
    case pb::BackupChange::RESTORE:
      if (context_.claim.key().ends_with("." + name) && (farm == 0 || farm == context_.farm.id())) {
        require_all_that_was_restored();
        return reply.send({});
      }
      if (named.empty()) throw NotFound("the store has no backup {}", name);
      if (named.size() > 1)
        throw BadInput(
            "several farms have a backup {}; choose one with --of, as `ferry backup --list` names "
            "them",
            name);
      require_an_empty_farm();
      return takeover_.advance(named[0].farm, named[0].key(),
                               request.change_backup().without_pause());
    default: throw BadInput("the action must be make, remove or restore");
  }
}

// An earlier leader may have put the backup, and died before any other node had read it.
void BackupApi::acknowledge(const ObjectStore::Entry& backup, const Reply& reply) {
  check_.check(backup, reply.catching([reply](const std::string& why_not) {
    if (!why_not.empty()) throw RefusedForNow("the backup is not confirmed: {}", why_not);
    reply.send({});
  }));
}

// A leader that had been deposed might have listed the pin of a later backup of that name.
void BackupApi::remove(const std::string& name, const std::vector<StoreKeys::Backup>& own,
                       const Reply& reply) {
  const auto take = [=, this](const ObjectStore::Answer& pins) {
    std::vector<std::string> objects(pins.entries.size());
    std::ranges::transform(pins.entries, objects.begin(), &ObjectStore::Entry::key);
    std::ranges::transform(own, std::back_inserter(objects), &StoreKeys::Backup::key);
    context_.election.confirm([=, this] { delete_objects(objects, reply); });
  };
  list_all(context_.store.link(), context_.store.keys().pins_of(name), unless_failed(reply, take));
}

// The last goes first, so that no backup outlasts its pins.
void BackupApi::delete_objects(std::vector<std::string> keys, const Reply& reply) {
  if (keys.empty()) return reply.send({});
  const std::string key = std::move(keys.back());
  keys.pop_back();
  const auto go_on = [=, this](const auto&) {
    if (const auto backup = StoreKeys::backup_at(key)) maker_.note_removal(*backup);
    delete_objects(keys, reply);
  };
  remove_backup_object(context_, lifetime_, key, unless_failed(reply, go_on));
}

void BackupApi::require_an_empty_farm() const {
  if (!library_.scenes().empty() || !board_.jobs().empty())
    throw BadInput(
        "a backup replaces all of a farm's records, so it needs a new farm, with no scenes or "
        "jobs");
}

// A copy of a store may lack anything. What it has is still worth restoring.
void BackupApi::require_all_that_was_restored() {
  if (!restored_needs_) restored_needs_.emplace(context_, directory_, library_, board_);
  const bool are_met = restored_needs_->advance();
  const std::string lack = restored_needs_->lack();
  const Duration still = context_.runtime.now() - restored_needs_->last_headway();
  if (!are_met && (lack.empty() || still < kRepairDelay || !context_.store.trouble.empty()))
    throw NotYetKnown("the restored farm is looking for its data in the store");
  restored_needs_.reset();
  if (!are_met)
    throw Failure("the records are restored, but some of their data is missing: {}", lack);
}

ObjectStore::Done BackupApi::unless_failed(const Reply& reply, ObjectStore::Done then) {
  return lifetime_.guard(reply.catching([then = std::move(then)](ObjectStore::Answer answer) {
    if (!answer.ok() && answer.status != ObjectStore::Status::kMissing)
      throw RefusedForNow("the store is in trouble: {}", answer.error);
    then(std::move(answer));
  }));
}

}  // namespace ferry
