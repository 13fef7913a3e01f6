#include "coordinator/recall/recent_copies.h"

#include <algorithm>

#include "base/units.h"

namespace ferry {
namespace {

constexpr uint64_t kMostRecentBytes = kMegabyte;
constexpr uint64_t kMostUnstoredBytes = 32 * kMegabyte;  // A renewal fits.
constexpr size_t kRecentPageBytes = 64 * kKilobyte;
constexpr uint64_t kOverheadOfACopy = 384;

uint64_t memory_of(const pb::RecordCopy& copy) { return copy.ByteSizeLong() + kOverheadOfACopy; }

}  // namespace

void RecentCopies::belong_to(uint64_t lineage, bool has_a_store) {
  if (lineage != lineage_) *this = {};
  lineage_ = lineage;
  has_a_store_ = has_a_store;
}

void RecentCopies::add(pb::RecordCopy copy) {
  if (const auto known = places_.find(copy.key()); known != places_.end()) {
    if (copies_.at(known->second).serial() >= copy.serial()) return;
    drop(known->second);
  }
  newest_serial_ = std::max(newest_serial_, copy.serial());
  bytes_ += memory_of(copy);
  places_[copy.key()] = end_;
  copies_[end_++] = std::move(copy);
  while (bytes_ > kMostRecentBytes) {
    const uint64_t oldest = copies_.begin()->first;
    if (has_a_store_ && oldest >= first_unstored && bytes_ <= kMostUnstoredBytes) return;
    drop(oldest);
  }
}

void RecentCopies::keep(const pb::RecordCopies& copies) {
  belong_to(copies.farm(), false);
  for (const pb::RecordCopy& copy : copies.copies()) add(copy);
}

void RecentCopies::drop(uint64_t place) {
  const auto dropped = copies_.extract(place);
  bytes_ -= memory_of(dropped.mapped());
  places_.erase(dropped.mapped().key());
}

pb::RecordCopies RecentCopies::page(uint64_t from) const {
  pb::RecordCopies page;
  page.set_farm(lineage_);
  size_t taken = 0;
  for (auto next = copies_.lower_bound(from); next != copies_.end(); ++next) {
    if (taken > kRecentPageBytes && next->second.serial() != page.copies().rbegin()->serial()) {
      page.set_next(next->first);
      break;
    }
    taken += next->second.ByteSizeLong();
    *page.add_copies() = next->second;
  }
  return page;
}

pb::RecordCopies RecentCopies::pass_on(uint64_t& place, const History& history) const {
  const pb::RecordCopies some = page(place);
  place = some.next() == 0 ? end_ : some.next();
  pb::RecordCopies had;
  had.set_farm(lineage_);
  for (const pb::RecordCopy& copy : some.copies()) {
    if (history.has(copy.serial())) *had.add_copies() = copy;
  }
  return had;
}

pb::Response RecentCopies::answer(uint64_t from) const {
  pb::Response response;
  *response.mutable_copies() = page(from);
  if (from == kOnlyNewest) response.mutable_copies()->add_copies()->set_serial(newest_serial_);
  return response;
}

}  // namespace ferry
