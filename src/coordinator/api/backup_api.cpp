#include "coordinator/api/backup_api.h"

namespace ferry {

void BackupApi::handle(const pb::ApiRequest& request, const Reply& reply) {
  if (!context_.store.exists() && request.has_backups()) return reply.send({});
  if (!context_.store.exists())
    throw BadInput("a backup is kept in the farm's store, and this farm has none; see --store");
  if (request.has_change_backup() &&
      !StoreKeys::is_a_backups_name(request.change_backup().backup()))
    throw BadInput("a backup's name has 1 to 64 letters, digits, '-' and '_'");
  if (request.has_change_backup()) require_an_idle_maker();
  list(std::string(StoreKeys::kBackups), {}, reply, [=, this](const Entries& backups) {
    context_.election.confirm(reply.catching([=, this] { dispatch(request, backups, reply); }));
  });
}

void BackupApi::dispatch(const pb::ApiRequest& request, const Entries& backups,
                         const Reply& reply) {
  const std::string& name = request.change_backup().backup();
  pb::ApiResponse all;
  std::vector<StoreKeys::Backup> named;
  for (const ObjectStore::Entry& entry : backups) {
    const std::optional<StoreKeys::Backup> backup = StoreKeys::backup_at(entry.key);
    if (!backup) continue;
    pb::BackupInfo& info = *all.add_backups();
    info.set_backup(backup->name);
    info.set_farm(backup->farm);
    info.set_is_own(backup->farm == context_.farm.id());
    info.set_bytes(entry.bytes);
    if (backup->name == name) named.push_back(*backup);
  }
  if (request.has_backups()) return reply.send(std::move(all));
  require_an_idle_maker();

  const StoreKeys& keys = context_.store.keys();
  const bool is_own = std::ranges::count(named, context_.farm.id(), &StoreKeys::Backup::farm) > 0;
  switch (request.change_backup().action()) {
    case pb::BackupChange::MAKE:
      if (is_own) return reply.send({});
      make(name);
      throw NotYetKnown("the backup is being made");
    case pb::BackupChange::REMOVE:
      if (!is_own && !named.empty()) throw BadInput("backup {} is another farm's", name);
      return list(keys.pins_of(name), {}, reply, [=, this](const Entries& pins) {
        std::vector<std::string> objects(pins.size());
        std::ranges::transform(pins, objects.begin(), &ObjectStore::Entry::key);
        objects.push_back(keys.backup(name));
        remove(std::move(objects), reply);
      });
    case pb::BackupChange::RESTORE:
      if (context_.claim.key().ends_with("." + name)) return reply.send({});
      if (named.empty()) throw NotFound("the store has no backup {}", name);
      if (named.size() > 1) throw BadInput("several farms have a backup {}", name);
      require_an_empty_farm();
      return takeover_.advance(named[0].farm, StoreKeys(named[0].farm).backup(name));
    default: throw BadInput("the action must be make, remove or restore");
  }
}

void BackupApi::make(const std::string& name) {
  if (const std::optional<std::string> why = maker_.take_failure(name))
    throw RefusedForNow("the backup was given up, since the store did not take it: {}", *why);
  if (!context_.store.is_listed()) throw NotYetKnown("the store is being listed");
  // A record says only that some store once had it.
  for (const auto& [id, scene] : library_.scenes()) {
    const bool was_stored = scene.is_readable() && scene.record().is_stored() &&
                            !scene.record().removed() &&
                            scene.record().state() == pb::SceneRecord::HELD;
    if (scene.is_saved() || !(scene.is_held() || was_stored)) continue;
    if (scene.is_stored()) throw NotYetKnown("the store is being checked for every scene");
    throw RefusedForNow(
        "the store has yet to take scene {}; if no worker has it, push it again or remove it",
        scene.record().name());
  }
  for (const auto& [number, job] : board_.jobs()) {
    if (job.record().ending() == pb::JobRecord::DONE && !job.record().transient() &&
        job.is_at_hand() && !(job.record().is_stored() && job.is_stored()))
      throw RefusedForNow("the store has yet to take the image of job {}", number);
  }
  maker_.begin(name);
}

// The last goes first, so that no backup outlasts its pins.
void BackupApi::remove(std::vector<std::string> keys, const Reply& reply) {
  if (keys.empty()) return reply.send({});
  const std::string key = std::move(keys.back());
  keys.pop_back();
  context_.claim.remove(key, unless_failed(reply, [=, this](const auto&) { remove(keys, reply); }));
}

// A listing that overlaps its work may lack a backup that it has made.
void BackupApi::require_an_idle_maker() const {
  if (!maker_.under_way().empty()) throw NotYetKnown("backup {} is being made", maker_.under_way());
}

void BackupApi::require_an_empty_farm() const {
  if (!library_.scenes().empty() || !board_.jobs().empty())
    throw BadInput(
        "a backup replaces all of a farm's records, so it needs a new farm, with no scenes or "
        "jobs");
}

void BackupApi::list(const std::string& prefix, Entries entries, const Reply& reply,
                     const std::function<void(const Entries&)>& then) {
  const std::string after = entries.empty() ? "" : entries.back().key;
  context_.store.link().list(
      prefix, after, unless_failed(reply, [=, this](const ObjectStore::Answer& page) mutable {
        entries.insert(entries.end(), page.entries.begin(), page.entries.end());
        if (page.has_more) return list(prefix, entries, reply, then);
        then(entries);
      }));
}

ObjectStore::Done BackupApi::unless_failed(const Reply& reply, ObjectStore::Done then) {
  return lifetime_.guard(reply.catching([then = std::move(then)](ObjectStore::Answer answer) {
    if (!answer.ok() && answer.status != ObjectStore::Status::kMissing)
      throw RefusedForNow("the store is in trouble: {}", answer.error);
    then(std::move(answer));
  }));
}

}  // namespace ferry
