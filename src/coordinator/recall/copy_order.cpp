#include "coordinator/recall/copy_order.h"

#include <algorithm>

namespace ferry {
namespace {

uint64_t time_of(const pb::RecordCopy& copy) {
  return copy.has_unix_nanoseconds() ? copy.unix_nanoseconds() : copy.serial();
}

// A dated copy names the run that it is of.
uint64_t first_of_its_run(const pb::RecordCopy& dated) {
  return dated.earlier().empty() ? dated.serial() : dated.earlier().rbegin()->first();
}

// Whether `lower` is of a run that led up to `higher`, and so was over before it, though etcd may
// have forgotten that part. With no date, it is enough that such a run pushed its serial ahead,
// since the serial then tells no time.
bool follows(const pb::RecordCopy& higher, const pb::RecordCopy& lower) {
  if (higher.serial() <= lower.serial()) return higher.serial() == lower.serial();
  if (!lower.has_unix_nanoseconds()) {
    return History::covers(higher.earlier(), lower.serial(),
                           History::kLeastLeap * 2 * History::kMaxSpans);
  }
  return History::covers(higher.earlier(), lower.serial()) ||
         History::covers(higher.earlier(), first_of_its_run(lower));
}

}  // namespace

// Only the last copy of a run can be the newest, so the others take no memory. Copies with no date
// do not name their run, but no leap fits between two that are kept together here.
void CopyOrder::add(const pb::RecordCopy& copy) {
  const Run run = copy.has_unix_nanoseconds() ? Run(true, first_of_its_run(copy))
                                              : Run(false, copy.serial() / History::kLeastLeap);
  pb::RecordCopy& last = last_of_runs_.try_emplace(run, copy).first->second;
  // A change that is sent again is dated again, and the first date is the nearest to the truth.
  const auto merit = [](const pb::RecordCopy& one) {
    return std::tuple(one.serial(), ~time_of(one), one.has_value(), std::string_view(one.value()));
  };
  if (merit(copy) > merit(last)) last = copy;
}

CopyOrder::Rank CopyOrder::rank_of(const pb::RecordCopy& copy, const Ranked& others) {
  uint64_t time = time_of(copy);
  for (const auto& [rank, other] : others) {
    if (rank.first < time && follows(*other, copy)) time = rank.first;
  }
  return {time, copy.serial()};
}

// Only a copy with a serial that is no lower can follow another, so those are ranked first.
CopyOrder::Ranked CopyOrder::rank_all() const {
  std::vector<const pb::RecordCopy*> copies;
  for (const auto& entry : last_of_runs_) copies.push_back(&entry.second);
  std::ranges::stable_sort(copies, std::greater(), [](const pb::RecordCopy* copy) {
    return std::pair(copy->serial(), ~time_of(*copy));
  });
  Ranked ranked;
  for (const pb::RecordCopy* copy : copies) ranked.emplace_back(rank_of(*copy, ranked), copy);
  return ranked;
}

bool CopyOrder::is_later(const pb::RecordCopy& one, const pb::RecordCopy& other) const {
  const Ranked ranked = rank_all();
  return rank_of(one, ranked) > rank_of(other, ranked);
}

const pb::RecordCopy& CopyOrder::newest() const {
  FERRY_ASSERT(!last_of_runs_.empty());
  return *std::ranges::max(rank_all(), {}, &Ranked::value_type::first).second;
}

}  // namespace ferry
