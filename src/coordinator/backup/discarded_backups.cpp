#include "coordinator/backup/discarded_backups.h"

#include <sstream>

#include "coordinator/stored/tombstones.h"

namespace ferry {
namespace {

constexpr size_t kMostRemembered = 256;
// Some servers do not say that they are full. After this many sweeps, pins go without tombstones.
constexpr int kMostRefusals = 10;

}  // namespace

DiscardedBackups::DiscardedBackups(LeaderContext& context, const Election::Entries& entries)
    : context_(context) {
  if (!entries.contains(kKey)) return;
  std::istringstream keys(entries.at(kKey));
  for (std::string key; keys >> key;) {
    if (const auto backup = StoreKeys::backup_at(key)) backups_.push_back(*backup);
  }
  if (was_led_by_another_version(entries) &&
      std::erase_if(backups_, std::mem_fn(&StoreKeys::Backup::may_be_made_again)) > 0)
    context.history.write({{kKey, record()}});
}

std::string DiscardedBackups::record() const {
  std::string keys;
  for (const StoreKeys::Backup& backup : backups_) keys += backup.key() + " ";
  return keys;
}

bool DiscardedBackups::own(const std::string& key) const {
  return std::ranges::any_of(backups_,
                             [&](const StoreKeys::Backup& backup) { return backup.owns(key); });
}

void DiscardedBackups::add(const StoreKeys::Backup& backup, Election::Writes& writes) {
  backups_.push_back(backup);
  if (backups_.size() > kMostRemembered) backups_.pop_front();
  writes[kKey] = record();
  last_news_ = context_.runtime.now();
  next_sweep_ = last_news_ + kRepairDelay;
}

void DiscardedBackups::review() {
  if (!backups_.empty() && context_.runtime.now() >= next_sweep_) sweep([] {});
}

// The records go first, so that no backup outlasts its pin.
void DiscardedBackups::sweep(const Runtime::Task& done) {
  next_sweep_ = Instant::max();
  const auto finish = [this, done](bool has_succeeded) {
    const Instant now = context_.runtime.now();
    if (!has_succeeded) last_news_ = now;
    next_sweep_ = now + std::clamp<Duration>((now - last_news_) / 2, kRepairDelay, kListingPeriod);
    done();
  };
  const auto take = [this, finish](ObjectStore::Answer tombstones) {
    if (!tombstones.ok()) return finish(false);
    tombstones_ = std::move(tombstones.entries);
    bury_one();
    sweep_folder(std::string(StoreKeys::kBackups), "", [this, finish](bool has_succeeded) {
      if (!has_succeeded) return finish(false);
      sweep_folder(context_.store.keys().pins(), "", finish);
    });
  };
  list_all(context_.store.link(), std::string(StoreKeys::kTombstones), lifetime_.guard(take));
}

void DiscardedBackups::bury_one() {
  const auto unburied = std::ranges::find_if(backups_, [this](const auto& backup) {
    return !backup.may_be_made_again() && !is_buried(backup, tombstones_);
  });
  if (unburied == backups_.end()) {
    refusals_ = 0;
    return;
  }
  last_news_ = context_.runtime.now();
  const auto hear = [this](const ObjectStore::Answer& answer) {
    refusals_ = answer.ok() ? 0 : min(refusals_ + 1, kMostRefusals);
  };
  context_.election.confirm([this, hear, key = unburied->tombstone()] {
    context_.claim.mark(key, lifetime_.guard(hear));
  });
}

bool DiscardedBackups::is_left_over(const std::string& key) const {
  std::optional<StoreKeys::Backup> backup = StoreKeys::backup_at(key);
  if (!backup) backup = StoreKeys::backup_pinned_at(key);
  return own(key) ||
         (backup && backup->farm == context_.farm.id() && is_buried(*backup, tombstones_));
}

void DiscardedBackups::sweep_folder(const std::string& folder, const std::string& after,
                                    const Done& done) {
  const auto take = [=, this](const ObjectStore::Answer& page) {
    if (!page.ok()) return done(false);
    const auto found =
        std::ranges::find_if(page.entries, std::bind_front(&DiscardedBackups::is_left_over, this),
                             &ObjectStore::Entry::key);
    if (found == page.entries.end()) {
      if (!page.has_more) return done(true);
      return sweep_folder(folder, page.entries.empty() ? after : page.entries.back().key, done);
    }
    const auto go_on = [=, this, key = found->key](const ObjectStore::Answer& answer) {
      if (!answer.ok()) return done(false);
      sweep_folder(folder, key, done);
    };
    // Until etcd has the record, another leader could finish the backup.
    context_.election.confirm([this, go_on, key = found->key] {
      if (refusals_ == kMostRefusals) return context_.claim.remove(key, lifetime_.guard(go_on));
      remove_backup_object(context_, lifetime_, key, lifetime_.guard(go_on));
    });
  };
  context_.store.link().list(folder, after, lifetime_.guard(take));
}

}  // namespace ferry
