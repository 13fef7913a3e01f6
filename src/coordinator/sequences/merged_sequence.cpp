#include "coordinator/sequences/merged_sequence.h"

#include <algorithm>
#include <set>

namespace ferry {
namespace {

bool has_finished_frame(const pb::SequenceRecord& record, uint32_t place) {
  return place < record.begun() && std::ranges::count(record.open(), place) == 0;
}

// One that failed with no failed frame gave up on its client, which in fact sent more.
bool ends_for_good(const pb::SequenceRecord& record, uint32_t sent) {
  const bool gave_up =
      record.ending() == pb::JobRecord::FAILED && record.failed().empty() && record.sent() < sent;
  return record.ending() != pb::JobRecord::NONE && !gave_up;
}

void merge_progress(const pb::SequenceRecord& one, const pb::SequenceRecord& other,
                    pb::SequenceRecord& merged) {
  const bool is_ahead = one.begun() >= other.begun();
  const pb::SequenceRecord& ahead = is_ahead ? one : other;
  const pb::SequenceRecord& behind = is_ahead ? other : one;
  merged.set_begun(ahead.begun());
  merged.clear_open();
  for (const uint32_t place : ahead.open()) {
    if (!has_finished_frame(behind, place)) merged.add_open(place);
  }
  std::set<uint32_t> failed(one.failed().begin(), one.failed().end());
  failed.insert(other.failed().begin(), other.failed().end());
  merged.mutable_failed()->Assign(failed.begin(), failed.end());
  merged.set_unchanged(ahead.unchanged());
  merged.set_is_spent(one.is_spent() || other.is_spent());
}

}  // namespace

pb::SequenceRecord merged_sequence(const pb::SequenceRecord& known,
                                   const pb::SequenceRecord& forgotten) {
  pb::SequenceRecord merged = forgotten.sent() > known.sent() ? forgotten : known;
  merge_progress(known, forgotten, merged);

  const auto recency = [](const auto& one) { return std::pair(one.changed_in(), one.version()); };
  const pb::SequenceRecord& decided = recency(forgotten) > recency(known) ? forgotten : known;
  merged.set_paused(decided.paused());
  merged.set_priority(decided.priority());
  merged.set_changed_in(decided.changed_in());
  merged.set_version(std::max(known.version(), forgotten.version()));

  const pb::SequenceRecord* ended = nullptr;
  for (const pb::SequenceRecord* one : {&forgotten, &known}) {
    if (ends_for_good(*one, merged.sent())) ended = one;
  }
  const pb::SequenceRecord& end =
      ended != nullptr ? *ended : pb::SequenceRecord::default_instance();
  merged.set_ending(end.ending());
  merged.set_ended_at(end.ended_at());
  merged.set_ended_by(end.ended_by());
  const pb::SequenceRecord& failing = !known.failed().empty()       ? known
                                      : !forgotten.failed().empty() ? forgotten
                                                                    : end;
  merged.set_failure(failing.failure());
  merged.set_bad_input(failing.bad_input());
  return merged;
}

}  // namespace ferry
