#include "coordinator/common/blob_holds.h"

#include "base/math/math.h"

namespace ferry {
namespace {

constexpr size_t kIdsPerTick = 4096;
constexpr size_t kEntriesAgedPerTick = 256;
constexpr Duration kTransientMemory = 5min;  // Enough for many sweeps of the largest farm.

}  // namespace

BlobHolds::BlobHolds(Clock now, Duration keep_strays)
    : table_(std::make_shared<Table>(Table{std::move(now)})), keep_strays_(keep_strays) {}

BlobHold BlobHolds::until_released(std::function<void(Table&)> release) const {
  return {nullptr, [weak = std::weak_ptr(table_), release = std::move(release)](const void*) {
            if (const std::shared_ptr<Table> table = weak.lock()) release(*table);
          }};
}

BlobHold BlobHolds::hold(std::vector<BlobId> ids, Kind kind) {
  const auto shared = std::make_shared<const std::vector<BlobId>>(std::move(ids));
  table_->start({shared, true, kind});
  return until_released([=](Table& table) { table.start({shared, false, kind}); });
}

BlobHold BlobHolds::hold(std::vector<BlobId> ids) { return hold(std::move(ids), Kind::kScene); }

BlobHold BlobHolds::hold_shot(std::vector<BlobId> ids, bool is_transient) {
  return hold(std::move(ids), is_transient ? Kind::kTransientShot : Kind::kShot);
}

BlobHold BlobHolds::hold_replaceable(std::vector<BlobId> ids) {
  return hold(std::move(ids), Kind::kReplaceable);
}

// A hold and its release have the same size, so either both wait in the queue or neither does.
void BlobHolds::Table::start(Change change) {
  if (change.ids->size() <= kIdsPerTick) {
    apply(change, kIdsPerTick);
  } else {
    changes.push_back(std::move(change));
  }
}

size_t BlobHolds::Table::apply(Change& change, size_t most) {
  const size_t count = min(most, change.ids->size() - change.applied);
  const Instant ripening = now() + kGrace;
  for (const BlobId& id : std::span(*change.ids).subspan(change.applied, count)) {
    Entry& entry = entries[id];
    if (change.kind == Kind::kReplaceable) entry.replaceable_holds += change.is_hold ? 1 : -1;
    if (change.is_hold) {
      ++entry.holds;
    } else if (--entry.holds == 0) {
      entry = {.last_kind = change.kind, .garbage_from = ripening};
      last_ripening = ripening;
    }
  }
  change.applied += count;
  return count;
}

size_t BlobHolds::advance() {
  forget_old_garbage();
  if (table_->changes.empty()) return 0;
  Change& change = table_->changes.front();
  const size_t count = table_->apply(change, kIdsPerTick);
  if (change.applied == change.ids->size()) {
    table_->changes.pop_front();
    // No blob was garbage during the change, so another sweep is due.
    table_->last_ripening = table_->now() + kGrace;
  }
  return count;
}

BlobHold BlobHolds::hold_everything() {
  ++table_->holds_on_everything;
  return until_released([](Table& table) {
    if (--table.holds_on_everything == 0) table.last_ripening = table.now() + kGrace;
  });
}

void BlobHolds::give_up_strays() {
  table_->last_ripening = table_->now() + kGrace;
  strays_given_up_until_ = table_->now() + 1min;
}

bool BlobHolds::Table::may_be_of_an_unread_scene(const Entry& entry) const {
  return holds_on_everything > 0 && entry.last_kind != Kind::kShot &&
         entry.last_kind != Kind::kTransientShot;
}

bool BlobHolds::is_held(const BlobId& id) const {
  const auto entry = table_->entries.find(id);
  return entry != table_->entries.end() && entry->second.holds > 0;
}

bool BlobHolds::is_needed(const BlobId& id) const {
  const auto found = table_->entries.find(id);
  const Entry entry = found == table_->entries.end() ? Entry{} : found->second;
  return !table_->changes.empty() || entry.holds > entry.replaceable_holds ||
         table_->may_be_of_an_unread_scene(entry);
}

bool BlobHolds::is_garbage(const BlobId& id) {
  const Instant now = table_->now();
  const Entry stray{.is_stray = true, .garbage_from = now + keep_strays_};
  Entry& entry = table_->entries.try_emplace(id, stray).first->second;
  if (entry.is_stray && now < strays_given_up_until_) entry.garbage_from = now;
  return entry.holds == 0 && !table_->may_be_of_an_unread_scene(entry) && table_->changes.empty() &&
         now >= entry.garbage_from;
}

// Drops the entries of blobs that have long been garbage. One that turns up again is a stray.
void BlobHolds::forget_old_garbage() {
  const Instant now = table_->now();
  const Duration memory = std::max<Duration>(keep_strays_, 1h);
  auto& entries = table_->entries;
  auto next = entries.upper_bound(aged_to_);
  for (size_t i = 0; i < kEntriesAgedPerTick && next != entries.end(); ++i) {
    aged_to_ = next->first;
    const Entry& entry = next->second;
    const Duration kept = entry.last_kind == Kind::kTransientShot ? kTransientMemory : memory;
    const bool is_old = entry.holds == 0 && now - entry.garbage_from > kept;
    next = is_old ? entries.erase(next) : std::next(next);
  }
  if (next == entries.end()) aged_to_ = {};
}

}  // namespace ferry
