#include "coordinator/blobs/blob_holds.h"

namespace ferry {

BlobHolds::BlobHolds(Clock now, Duration keep_strays)
    : table_(std::make_shared<Table>(Table{std::move(now)})), keep_strays_(keep_strays) {}

BlobHold BlobHolds::until_released(std::function<void(Table&)> release) const {
  return {nullptr, [weak = std::weak_ptr(table_), release = std::move(release)](const void*) {
            if (const std::shared_ptr<Table> table = weak.lock()) release(*table);
          }};
}

BlobHold BlobHolds::hold(std::vector<BlobId> ids) {
  for (const BlobId& id : ids) ++table_->entries[id].holds;
  return until_released([ids = std::move(ids)](Table& table) {
    const Instant ripening = table.now() + kGrace;
    for (const BlobId& id : ids) {
      Entry& entry = table.entries.at(id);
      if (--entry.holds > 0) continue;
      entry = {.garbage_from = ripening};
      table.last_ripening = ripening;
    }
  });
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

bool BlobHolds::is_garbage(const BlobId& id) {
  const Instant now = table_->now();
  const Entry stray{.is_stray = true, .garbage_from = now + keep_strays_};
  Entry& entry = table_->entries.try_emplace(id, stray).first->second;
  if (entry.is_stray && now < strays_given_up_until_) entry.garbage_from = now;
  return entry.holds == 0 && table_->holds_on_everything == 0 && now >= entry.garbage_from;
}

void BlobHolds::forget_old_garbage() {
  const Duration long_ago = std::max<Duration>(keep_strays_, 1h);
  std::erase_if(table_->entries, [&, now = table_->now()](const auto& entry) {
    return entry.second.holds == 0 && now - entry.second.garbage_from > long_ago;
  });
}

}  // namespace ferry
