#pragma once

#include "coordinator/election/election.h"
#include "protocol/records.pb.h"

namespace ferry {

// Gives a serial to each of the changes that must outlast an etcd that goes back in time, and tells
// which serials etcd has had. Workers are given copies of a change only after it has committed. So
// a copy whose serial is not in the history is of a change that etcd has forgotten.
//
// A leader's serials are a run that starts at a random place, so a forgotten serial is not given
// out again. The place also follows the time of day, which decides only which of two changes to a
// key lasts, if the second was made while nobody who knew of the first was up.
class History {
 public:
  static constexpr const char* kKey = "history";
  static constexpr int kMaxSpans = 32;
  static constexpr uint64_t kLeastLeap = 1 << 24;        // From one run of serials to the next.
  using Copies = std::map<std::string, pb::RecordCopy>;  // By key.

  History(Runtime& runtime, Election& election, const Election::Entries& entries = {});

  // Writes records as Election::write does. If record_kinds.h says that any of them is copied, or
  // does not know its kind, they are a change: all are among `uncopied` once they have committed.
  void write(
      Election::Writes writes, std::function<void()> done = [] {});
  // Writes records that are not copied, whatever their kind. Use it only for what the next leader
  // can do without, or can learn again from the workers.
  void write_uncopied(
      Election::Writes writes, std::function<void()> done = [] {}) {
    election_.write(std::move(writes), std::move(done));
  }

  // Returns a serial that no change has. A write must follow at once, to record that it is taken.
  uint64_t next_serial();
  // The change that has it may be yet to commit.
  uint64_t last_serial() const;
  bool has(uint64_t serial) const { return has(record_, serial); }
  static bool has(const pb::HistoryRecord& record, uint64_t serial);
  // Whether one of the spans has the serial, if each counts as `reach` longer than it is.
  static bool covers(const google::protobuf::RepeatedPtrField<pb::HistoryRecord::Span>& spans,
                     uint64_t serial, uint64_t reach = 0);
  bool has_recalled(uint64_t mark) const;
  // Call it when no worker is left whose copies could be news. All earlier serials then count as
  // had.
  void close_gaps();

  // The changes that have committed, and that no worker is known to have.
  const Copies& uncopied() const { return uncopied_; }
  // The same, as workers are to keep them, in the order of their serials.
  std::vector<pb::RecordCopy> dated_copies() const;
  void note_copied(const pb::RecordCopy& copy);
  std::function<void()> on_uncopied = [] {};
  // It is given each copy as its change commits, in the form of `dated_copies`.
  std::function<void(pb::RecordCopy)> on_committed = [](const pb::RecordCopy&) {};
  // It may add to a change's writes. What it adds is not copied.
  std::function<void(uint64_t serial, Election::Writes&)> on_write = [](uint64_t, auto&) {};
  // The seconds to add to this machine's time of day, or nothing if too few clocks could outvote
  // it.
  std::function<std::optional<double>()> clock_correction = [] { return std::nullopt; };

 private:
  struct RunStart {
    Instant instant;
    uint64_t time_of_day = 0;
  };

  uint64_t time_of_day(double correction) const;
  bool has_leapt(const RunStart& start, uint64_t time) const;
  std::vector<pb::RecordCopy> dated(std::vector<pb::RecordCopy> copies) const;

  Runtime& runtime_;
  Election& election_;
  pb::HistoryRecord record_;           // Its `uncopied` has the changes under way too.
  std::optional<RunStart> run_start_;  // Of this leader's latest run.
  Copies uncopied_;
};

}  // namespace ferry
