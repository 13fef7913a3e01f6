#include "coordinator/recall/take_back.h"

#include "coordinator/jobs/job.h"
#include "coordinator/recall/stamps.h"
#include "coordinator/scenes/name_table.h"
#include "coordinator/scenes/scene_changes.h"
#include "coordinator/sequences/merged_sequence.h"
#include "coordinator/sequences/recorded_sequence.h"
#include "coordinator/stored/revocations.h"

namespace ferry {
namespace {

template <typename Record>
Record parsed(const std::string& text) {
  Record record;
  return record.ParseFromString(text) ? record : Record();
}

std::optional<std::string> value_of(const pb::RecordCopy& copy) {
  if (!copy.has_value()) return std::nullopt;
  return copy.value();
}

// A leader also changes records in ways that are not copied: it raises counts, moves regions and
// numbers sessions. So a copy takes the place of only that part of a record which people decide.
class Mender {
 public:
  Mender(const Gathering& gathering, Election::Entries& entries)
      : gathering_(gathering),
        entries_(entries),
        farm_(recorded<pb::FarmRecord>(FarmState::kKey)),
        history_(recorded<pb::HistoryRecord>(History::kKey)) {}

  // A scene comes before the jobs and names that need it, and goes after them.
  std::vector<Election::Writes> mend() {
    write({{FarmClock::kKey, clock_.SerializeAsString()}});
    for_each_forgotten(Revocations::kPrefix, &Mender::replace);
    for_each_forgotten(HeldScene::kPrefix, &Mender::restore_scene);
    for_each_forgotten(HeldScene::kStandingPrefix, &Mender::replace);
    for_each_forgotten(NameTable::kPrefix, &Mender::replace);
    for_each_forgotten(SceneChanges::kKey, &Mender::replace);
    for_each_forgotten(JobNumbers::kPrefix, &Mender::replace);
    for_each_forgotten(Job::kPrefix, &Mender::mend_job);
    for (const auto& job : parse_records<pb::JobRecord>(entries_, Job::kPrefix))
      needed_scenes_.insert(HeldScene::kPrefix + job.scene());
    for_each_forgotten(RecordedSequence::kReelPrefix, &Mender::replace);
    for_each_forgotten(FrameDigests::kPrefix, &Mender::replace);
    for_each_forgotten(RecordedSequence::kPrefix, &Mender::restore_or_erase);
    merge_sequences();
    for (const auto& reel : parse_records<pb::ReelRecord>(entries_, RecordedSequence::kReelPrefix))
      needed_scenes_.insert(HeldScene::kPrefix + reel.needs().scene());
    const NameTable names(entries_);
    for (const auto& entry : names.all())
      needed_scenes_.insert(HeldScene::kPrefix + entry.second.scene());
    for_each_forgotten(HeldScene::kPrefix, &Mender::erase_scene);
    for_each_forgotten(Membership::kPrefix, &Mender::mend_worker);
    for_each_forgotten(FarmState::kKey, &Mender::raise_counters);
    close();
    return std::move(writes_);
  }

 private:
  template <typename Record>
  Record recorded(const std::string& key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? Record() : parsed<Record>(entry->second);
  }

  void for_each_forgotten(const std::string& prefix, void (Mender::*take)(const pb::RecordCopy&)) {
    std::vector<const pb::RecordCopy*> copies;
    for (auto next = gathering_.copies.lower_bound(prefix);
         next != gathering_.copies.end() && next->first.starts_with(prefix); ++next)
      copies.push_back(&next->second.newest());
    // Several workers may have had one number, and so one stamp.
    if (prefix == Membership::kPrefix)
      std::ranges::stable_sort(copies, {}, &pb::RecordCopy::serial);
    for (const pb::RecordCopy* copy : copies) {
      pb::RecordCopy stamped;
      stamped.set_serial(Stamps::serial_of(copy->key(), entries_));
      // A change that etcd has had may have been undone by one that was taken back, before a later
      // copy showed how old that one is.
      const bool may_be_lacking =
          !History::has(history_, copy->serial()) || !History::has(history_, stamped.serial());
      if (may_be_lacking && gathering_.copies.at(subject_of(*copy)).is_later(*copy, stamped))
        (this->*take)(*copy);
    }
  }

  void write(Election::Writes writes) {
    for (const auto& [key, value] : writes) {
      entries_.erase(key);
      if (value) entries_[key] = *value;
    }
    writes_.push_back(std::move(writes));
  }

  void write_for(const pb::RecordCopy& copy, Election::Writes writes) {
    Stamps::add(copy.key(), copy.serial(), writes);
    write(std::move(writes));
  }

  void replace(const pb::RecordCopy& copy) { write_for(copy, {{copy.key(), value_of(copy)}}); }

  void restore_scene(const pb::RecordCopy& copy) {
    if (copy.has_value() && !recorded<pb::SceneRecord>(copy.key()).was_held()) replace(copy);
  }

  void erase_scene(const pb::RecordCopy& copy) {
    if (!copy.has_value() && !needed_scenes_.contains(copy.key())) replace(copy);
  }

  void restore_or_erase(const pb::RecordCopy& copy) {
    if (!copy.has_value() || !entries_.contains(copy.key())) replace(copy);
  }

  // The end of each frame is a change too, so the newest copy may lack what people did before it.
  void merge_sequences() {
    for (const auto& known :
         parse_records<pb::SequenceRecord>(entries_, RecordedSequence::kPrefix)) {
      const std::string key = RecordedSequence::record_key(known.number());
      if (!gathering_.copies.contains(key)) continue;
      pb::SequenceRecord merged = known;
      for (const auto& [run, copy] : gathering_.copies.at(key).last_of_runs()) {
        const auto forgotten = parsed<pb::SequenceRecord>(copy.value());
        if (!History::has(history_, copy.serial()) && forgotten.number() == known.number() &&
            forgotten.request_key() == known.request_key())
          merged = merged_sequence(merged, forgotten);
      }
      if (merged.ending() != known.ending()) merged.set_ended_by(clock_.reading());
      if (const std::string text = merged.SerializeAsString(); text != entries_.at(key))
        write({{key, text}});
    }
  }

  void mend_job(const pb::RecordCopy& copy) {
    const auto known = recorded<pb::JobRecord>(copy.key());
    auto job = parsed<pb::JobRecord>(copy.value());
    const std::string counts_key = Job::counts_key(max(known.number(), job.number()));
    if (!copy.has_value())
      return write_for(copy, {{copy.key(), std::nullopt}, {counts_key, std::nullopt}});
    if (job.number() == 0) return;
    const bool is_another = known.number() != 0 && known.id() != job.id();
    if (is_another || known.ending() != pb::JobRecord::NONE) return;
    Election::Writes writes;
    if (known.progress() > job.progress()) {
      job.set_progress(known.progress());
      job.set_least_samples(known.least_samples());
    } else {
      const auto counts = gathering_.copies.find(counts_key);
      const bool has_counts =
          counts != gathering_.copies.end() && counts->second.newest().serial() == copy.serial();
      writes[counts_key] = has_counts ? value_of(counts->second.newest()) : std::nullopt;
    }
    if (job.ending() != pb::JobRecord::NONE) {
      job.set_ending_order(max(job.ending_order(), farm_.kept_long_enough() + 1));
      job.set_ended_by(clock_.reading());
    }
    writes[copy.key()] = job.SerializeAsString();
    write_for(copy, std::move(writes));
  }

  // A worker that etcd had forgotten may have another number by now.
  void mend_worker(const pb::RecordCopy& copy) {
    const auto decided = parsed<pb::WorkerRecord>(copy.value());
    for (auto& worker : parse_records<pb::WorkerRecord>(entries_, Membership::kPrefix)) {
      if (worker.name() != decided.name() || worker.forgotten()) continue;
      if (decided.forgotten() && worker.session() <= decided.session()) {
        worker.set_forgotten(true);
        worker.clear_incarnation();
      }
      worker.set_draining(decided.draining());
      worker.set_version(max(worker.version(), decided.version()));
      write_for(copy, {{Membership::record_key(worker.number()), worker.SerializeAsString()}});
      return;
    }
    if (!entries_.contains(copy.key())) replace(copy);
  }

  void raise_counters(const pb::RecordCopy& copy) {
    const auto farm = parsed<pb::FarmRecord>(copy.value());
    farm_.set_next_job(max(farm_.next_job(), farm.next_job()));
    farm_.set_scenes_version(max(farm_.scenes_version(), farm.scenes_version()));
  }

  // The new span has a serial that nothing uses, so that later ones are above all the copies'.
  void close() {
    uint64_t highest = history_.spans().empty() ? 0 : history_.spans().rbegin()->last();
    highest = max(highest, gathering_.highest_serial);
    pb::HistoryRecord::Span& span = *history_.add_spans();
    span.set_first(highest + 1);
    span.set_last(highest + 1);
    history_.mutable_recalled()->Add(gathering_.marks.begin(), gathering_.marks.end());
    farm_.set_has_forgotten_scenes(true);
    farm_.set_has_gone_back(true);
    farm_.set_lacks_keepers(true);
    write({{FarmState::kKey, farm_.SerializeAsString()},
           {History::kKey, history_.SerializeAsString()}});
  }

  const Gathering& gathering_;
  Election::Entries& entries_;
  pb::FarmRecord farm_;
  pb::HistoryRecord history_;
  const pb::ClockRecord clock_ = FarmClock::started_afresh(entries_);
  std::set<std::string> needed_scenes_;  // By their keys.
  std::vector<Election::Writes> writes_;
};

}  // namespace

std::string subject_of(const pb::RecordCopy& copy) {
  if (!copy.key().starts_with(Membership::kPrefix)) return copy.key();
  return Membership::kPrefix + parsed<pb::WorkerRecord>(copy.value()).name();
}

// No leader wrote a record that is too large for etcd, and none could write it back.
void Gathering::add(const pb::RecordCopy& copy) {
  if (copy.ByteSizeLong() > Transaction::kMaxBytes * 3 / 4) return;
  highest_serial = max(highest_serial, copy.serial());
  copies[subject_of(copy)].add(copy);
}

std::vector<Election::Writes> take_back(const Gathering& gathering, Election::Entries& entries) {
  return Mender(gathering, entries).mend();
}

}  // namespace ferry
