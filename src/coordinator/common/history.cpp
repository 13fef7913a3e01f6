#include "coordinator/common/history.h"

#include <algorithm>

#include "coordinator/common/record_kinds.h"

namespace ferry {
namespace {

constexpr int kMaxListed = 32;
constexpr double kLatestNanosecond = 0x1p62;
// A heartbeat that is late makes its worker's clock seem behind.
constexpr double kSlackSeconds = 5;

bool is_a_change(const Election::Writes& writes) {
  return std::ranges::any_of(writes, [](const auto& entry) {
    const std::optional<RecordKind> kind = kind_of_record(entry.first);
    return !kind || kind->is_copied;
  });
}

void unlist(pb::HistoryRecord& record, const pb::RecordCopy& copy) {
  auto& listed = *record.mutable_uncopied();
  const auto found = std::ranges::find(listed, copy.key(), &pb::RecordCopy::key);
  if (found != listed.end() && found->serial() <= copy.serial()) listed.erase(found);
}

}  // namespace

// The last leader may have died between a change and its copies.
History::History(Runtime& runtime, Election& election, const Election::Entries& entries)
    : runtime_(runtime), election_(election) {
  for (const auto& recorded : parse_records<pb::HistoryRecord>(entries, kKey)) record_ = recorded;
  for (const pb::RecordCopy& listed : record_.uncopied()) {
    pb::RecordCopy& copy = uncopied_[listed.key()] = listed;
    if (const auto entry = entries.find(listed.key()); entry != entries.end())
      copy.set_value(entry->second);
  }
}

uint64_t History::last_serial() const {
  return record_.spans().empty() ? 0 : record_.spans().rbegin()->last();
}

uint64_t History::time_of_day(double correction) const {
  return static_cast<uint64_t>(
      std::clamp((runtime_.unix_seconds() + correction) * 1e9, 0.0, kLatestNanosecond));
}

// The steady clock may be slow by an eighth.
bool History::has_leapt(const RunStart& start, uint64_t time) const {
  const double longest = seconds(runtime_.now() - start.instant) * 8 / 7 + kSlackSeconds;
  return time > start.time_of_day + static_cast<uint64_t>(longest * 1e9);
}

// A leader starts another run if most clocks say that its last began too early.
uint64_t History::next_serial() {
  auto& spans = *record_.mutable_spans();
  uint64_t serial = last_serial() + 1;
  const std::optional<double> correction = clock_correction();
  const uint64_t now = time_of_day(correction.value_or(0));
  if (!run_start_ || (correction && has_leapt(*run_start_, now))) {
    run_start_ = {runtime_.now(), now};
    serial = std::max(serial, now) + kLeastLeap + runtime_.random() % kLeastLeap;
    spans.Add()->set_first(serial);
  }
  if (spans.size() > kMaxSpans) {
    spans.erase(spans.begin());
    spans.begin()->set_first(0);
  }
  spans.rbegin()->set_last(serial);
  return serial;
}

void History::write(Election::Writes writes, std::function<void()> done) {
  if (!is_a_change(writes)) return write_uncopied(std::move(writes), std::move(done));
  const uint64_t serial = next_serial();
  std::vector<pb::RecordCopy> copies;
  for (const auto& [key, value] : writes) {
    pb::RecordCopy& copy = copies.emplace_back();
    copy.set_key(key);
    copy.set_serial(serial);
    unlist(record_, copy);
    if (record_.uncopied_size() >= kMaxListed) record_.mutable_uncopied()->DeleteSubrange(0, 1);
    *record_.add_uncopied() = copy;
    if (value) copy.set_value(*value);
  }
  on_write(serial, writes);
  writes[kKey] = record_.SerializeAsString();
  election_.write(std::move(writes), [this, copies = std::move(copies), done = std::move(done)] {
    for (const pb::RecordCopy& copy : copies) uncopied_[copy.key()] = copy;
    for (pb::RecordCopy& copy : dated(copies)) on_committed(std::move(copy));
    on_uncopied();
    done();
  });
}

bool History::has(const pb::HistoryRecord& record, uint64_t serial) {
  return serial == 0 || covers(record.spans(), serial);
}

bool History::covers(const google::protobuf::RepeatedPtrField<pb::HistoryRecord::Span>& spans,
                     uint64_t serial, uint64_t reach) {
  return std::ranges::any_of(spans, [&](const auto& span) {
    return span.first() <= serial && serial <= span.last() + reach;
  });
}

bool History::has_recalled(uint64_t mark) const {
  return std::ranges::count(record_.recalled(), mark) > 0;
}

void History::close_gaps() {
  if (record_.recalled().empty() || record_.spans().empty()) return;
  record_.clear_recalled();
  record_.mutable_spans()->DeleteSubrange(0, record_.spans_size() - 1);
  record_.mutable_spans(0)->set_first(0);
  write({{kKey, record_.SerializeAsString()}});
}

// Changes that were taken back are in no span until the gaps are closed, so until then only the
// serials say that later ones follow them.
std::vector<pb::RecordCopy> History::dated(std::vector<pb::RecordCopy> copies) const {
  const double correction = clock_correction().value_or(0);
  const uint64_t now = time_of_day(correction), latest = time_of_day(correction + kSlackSeconds);
  for (pb::RecordCopy& copy : copies) {
    if (copy.serial() <= latest || !record_.recalled().empty()) continue;
    copy.set_unix_nanoseconds(now);
    for (const pb::HistoryRecord::Span& span : record_.spans()) {
      if (span.last() >= now && span.first() <= copy.serial()) *copy.add_earlier() = span;
    }
  }
  return copies;
}

std::vector<pb::RecordCopy> History::dated_copies() const {
  std::vector<pb::RecordCopy> copies;
  for (const auto& entry : uncopied_) copies.push_back(entry.second);
  std::ranges::stable_sort(copies, {}, &pb::RecordCopy::serial);
  return dated(std::move(copies));
}

void History::note_copied(const pb::RecordCopy& copy) {
  unlist(record_, copy);
  const auto found = uncopied_.find(copy.key());
  if (found != uncopied_.end() && found->second.serial() <= copy.serial()) uncopied_.erase(found);
}

}  // namespace ferry
