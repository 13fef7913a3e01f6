#include "coordinator/common/blob_holds.h"

#include <algorithm>

#include "base/error.h"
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

BlobHold BlobHolds::hold(const std::shared_ptr<const SceneBlobs>& blobs, Kind kind,
                         uint32_t account) {
  table_->start({blobs, true, kind, account});
  return until_released([=](Table& table) { table.start({blobs, false, kind, account}); });
}

BlobHold BlobHolds::hold(std::vector<BlobId> ids, Kind kind) {
  return hold(std::make_shared<const SceneBlobs>(SceneBlobs{std::move(ids)}), kind, 0);
}

BlobHold BlobHolds::hold_scene(const std::shared_ptr<const SceneBlobs>& blobs,
                               const std::string& artist) {
  const auto [entry, is_new] =
      table_->accounts.try_emplace(artist, static_cast<uint32_t>(table_->accounts.size()));
  if (is_new) table_->sole_bytes.push_back(0);
  return hold(blobs, Kind::kScene, entry->second);
}

BlobHold BlobHolds::hold(std::vector<BlobId> ids) { return hold(std::move(ids), Kind::kScene); }

BlobHold BlobHolds::hold_shot(std::vector<BlobId> ids, bool is_transient) {
  return hold(std::move(ids), is_transient ? Kind::kTransientShot : Kind::kShot);
}

BlobHold BlobHolds::hold_reel(std::vector<BlobId> ids) {
  return hold(std::make_shared<const SceneBlobs>(SceneBlobs{std::move(ids), {}, true}), Kind::kShot,
              0);
}

BlobHold BlobHolds::hold_replaceable(std::vector<BlobId> ids) {
  return hold(std::move(ids), Kind::kReplaceable);
}

// A hold and its release have the same size, so either both wait in the queue or neither does.
void BlobHolds::Table::start(Change change) {
  if (change.blobs->ids.size() <= kIdsPerTick) {
    apply(change, kIdsPerTick);
  } else {
    changes.push_back(std::move(change));
  }
}

size_t BlobHolds::Table::apply(Change& change, size_t most) {
  const size_t count = min(most, change.blobs->ids.size() - change.applied);
  const Instant ripening = now() + kGrace;
  for (size_t place = change.applied; place < change.applied + count; ++place) {
    Entry& entry = entries[change.blobs->ids[place]];
    FERRY_ASSERT(change.is_hold || entry.holds > 0);
    if (change.kind == Kind::kScene) change_claim(entry, change, place);
    if (change.kind == Kind::kReplaceable) entry.replaceable_holds += change.is_hold ? 1 : -1;
    if (change.kind == Kind::kTransientShot) entry.transient_holds += change.is_hold ? 1 : -1;
    if (change.is_hold) {
      ++entry.holds;
    } else if (--entry.holds == 0) {
      entry = {
          .is_soon_forgotten = change.kind == Kind::kTransientShot || change.blobs->are_of_a_frame,
          .last_kind = change.kind,
          .garbage_from = ripening};
      last_ripening = ripening;
      if (change.kind == Kind::kShot || change.kind == Kind::kTransientShot)
        remember_released_shot(change.blobs->ids[place]);
    }
  }
  change.applied += count;
  return count;
}

void BlobHolds::Table::remember_released_shot(const BlobId& id) {
  released_shots.emplace_back(id, last_ripening);
  if (released_shots.size() <= kMostReleasedShots) return;
  const auto [oldest, garbage_from] = released_shots.front();
  released_shots.pop_front();
  const auto entry = entries.find(oldest);
  if (entry != entries.end() && entry->second.holds == 0 &&
      entry->second.garbage_from == garbage_from)
    entries.erase(entry);
}

void BlobHolds::Table::change_claim(Entry& entry, const Change& change, size_t place) {
  std::vector<Claim>& claims = entry.claims;
  if (claims.size() == 1) sole_bytes[claims[0].account] -= claims[0].bytes;
  auto claim = std::ranges::find(claims, change.account, &Claim::account);
  if (claim == claims.end()) claim = claims.insert(claim, {change.account});
  if (change.is_hold) {
    ++claim->holds;
    if (!change.blobs->bytes.empty()) claim->bytes = max(claim->bytes, change.blobs->bytes[place]);
  } else if (--claim->holds == 0) {
    claims.erase(claim);
  }
  if (claims.size() == 1) sole_bytes[claims[0].account] += claims[0].bytes;
}

std::optional<uint64_t> BlobHolds::bytes_held_only_by(const std::string& artist) const {
  const auto account = table_->accounts.find(artist);
  if (account == table_->accounts.end()) return 0;
  if (std::ranges::count(table_->changes, account->second, &Change::account) > 0)
    return std::nullopt;
  return table_->sole_bytes[account->second];
}

size_t BlobHolds::advance() {
  forget_old_garbage();
  if (table_->changes.empty()) return 0;
  Change& change = table_->changes.front();
  const size_t count = table_->apply(change, kIdsPerTick);
  if (change.applied == change.blobs->ids.size()) {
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

BlobHold BlobHolds::hold_matching(BlobFilter filter) {
  const auto held = table_->filters.insert(table_->filters.end(), std::move(filter));
  return until_released([held](Table& table) {
    table.filters.erase(held);
    table.last_ripening = table.now() + kGrace;
  });
}

void BlobHolds::give_up_strays() {
  table_->last_ripening = table_->now() + kGrace;
  strays_given_up_until_ = table_->now() + 1min;
}

bool BlobHolds::Table::may_be_of_an_unread_scene(const BlobId& id, const Entry& entry) const {
  const bool is_a_shot = entry.last_kind == Kind::kShot || entry.last_kind == Kind::kTransientShot;
  return (holds_on_everything > 0 && !is_a_shot) ||
         std::ranges::any_of(filters, [&](const BlobFilter& f) { return f.may_have(id); });
}

bool BlobHolds::is_held(const BlobId& id) const {
  const auto entry = table_->entries.find(id);
  return entry != table_->entries.end() && entry->second.holds > 0;
}

bool BlobHolds::has_holds_beyond(const BlobId& id, bool ignores_transient) const {
  const auto found = table_->entries.find(id);
  const Entry unknown{};
  const Entry& entry = found == table_->entries.end() ? unknown : found->second;
  const uint32_t ignored =
      entry.replaceable_holds + (ignores_transient ? entry.transient_holds : 0);
  return !table_->changes.empty() || entry.holds > ignored ||
         table_->may_be_of_an_unread_scene(id, entry);
}

bool BlobHolds::is_kept_as_a_stray(const BlobId& id) const {
  const auto found = table_->entries.find(id);
  return found == table_->entries.end() ||
         (found->second.is_stray && table_->now() < found->second.garbage_from);
}

bool BlobHolds::is_garbage(const BlobId& id) {
  const Instant now = table_->now();
  const Entry stray{.is_stray = true, .garbage_from = now + keep_strays_};
  Entry& entry = table_->entries.try_emplace(id, stray).first->second;
  if (entry.is_stray && gives_up_strays()) entry.garbage_from = now;
  if (entry.holds > 0 || is_changing() || table_->may_be_of_an_unread_scene(id, entry))
    return false;
  if (now >= entry.garbage_from) return true;
  if (entry.is_stray && !entry.was_offered && new_strays_.size() < kMostNewStrays) {
    entry.was_offered = true;
    new_strays_.push_back(id);
  }
  return false;
}

std::vector<BlobId> BlobHolds::take_new_strays() {
  std::erase_if(new_strays_,
                [&](const BlobId& id) { return is_held(id) || !is_kept_as_a_stray(id); });
  return std::exchange(new_strays_, {});
}

void BlobHolds::recall_strays(const std::vector<BlobId>& ids, Instant since) {
  const Entry stray{.is_stray = true, .was_offered = true, .garbage_from = since + keep_strays_};
  for (const BlobId& id : ids) {
    Entry& entry = table_->entries.try_emplace(id, stray).first->second;
    if (entry.is_stray && entry.holds == 0 && entry.garbage_from > stray.garbage_from)
      entry = stray;
  }
  table_->last_ripening = table_->now() + kGrace;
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
    const Duration kept = entry.is_soon_forgotten ? kTransientMemory : memory;
    const bool is_old = entry.holds == 0 && now - entry.garbage_from > kept;
    next = is_old ? entries.erase(next) : std::next(next);
  }
  if (next == entries.end()) aged_to_ = {};
  auto& released = table_->released_shots;
  for (size_t i = 0; i < kEntriesAgedPerTick && !released.empty(); ++i, released.pop_front()) {
    const auto entry = entries.find(released.front().first);
    if (entry != entries.end() && entry->second.garbage_from == released.front().second) break;
  }
}

}  // namespace ferry
