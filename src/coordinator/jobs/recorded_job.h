#pragma once

#include "coordinator/common/context.h"
#include "coordinator/scenes/held_scene.h"

namespace ferry {

inline bool has_all_samples(const pb::JobRecord& job) {
  return job.least_samples() == job.samples();
}

// Changes the record of a job or a sequence, and returns whether it must be saved. Even a change
// that alters nothing raises the version, so that delayed older changes are refused.
bool apply_change(const pb::JobChange& change, auto& record) {
  const bool paused = change.has_paused() ? change.paused() : record.paused();
  const int32_t priority = change.has_priority() ? change.priority() : record.priority();
  if (change.has_version() && change.version() != record.version()) {
    if (paused == record.paused() && priority == record.priority()) return false;
    throw Conflict("job {} has been changed meanwhile; look at it, and ask again", record.number());
  }
  record.set_paused(paused);
  record.set_priority(priority);
  record.set_version(record.version() + 1);
  return true;
}

// What etcd has of a job: its record, and its tiles' counts. Clients are shown only that, so both
// change here when their write has committed, and not before. An ending is never changed, no count
// or version falls, and a job that is done has all its samples.
class RecordedJob {
 public:
  static constexpr const char* kPrefix = "jobs/";
  static std::string record_key(uint32_t number) {
    return fmt::format("{}{:010}", kPrefix, number);
  }
  static uint32_t number_in_key(std::string_view key) {
    return number_in<uint32_t>(key.substr(std::string_view(kPrefix).size()));
  }
  static std::string counts_key(uint32_t number) { return fmt::format("counts/{:010}", number); }

  JobId id() const { return record_.id(); }
  uint32_t place() const { return place_of(record_); }
  const pb::JobRecord& record() const { return record_; }
  // The scene that it was submitted on, and the one that it is traced on (scenes/hosts.h).
  const HeldScene& scene() const { return scene_; }
  HeldScene& host() const { return scene_.host(); }
  // With the changes that have yet to commit.
  const pb::JobRecord& intended() const { return intended_; }
  // Throws BadInput unless the counts are of that many tiles.
  std::vector<uint32_t> counts(uint32_t tiles) const;
  bool has_ended() const { return record_.ending() != pb::JobRecord::NONE; }
  bool is_done() const { return record_.ending() == pb::JobRecord::DONE; }
  bool is_ending() const { return intended_.ending() != pb::JobRecord::NONE; }
  // When this leader first knew that the job had ended.
  Instant ended_since() const { return ended_since_; }

  // Does nothing if the job is already ending.
  void end(pb::JobRecord::Ending ending, const std::string& failure, bool is_bad_input = false);
  // A job that has all its samples is not cancelled by the next try, though the store lacks them.
  bool can_be_superseded() const { return !is_ending() && !has_all_samples(intended_); }
  // Adds this job's cancellation to `writes`. Call the returned function once they have committed.
  std::function<void()> supersede(uint32_t successor, Election::Writes& writes);
  // The same, for a job that is started again as `successor`.
  std::function<void()> restart_as(uint32_t successor, Election::Writes& writes);
  // Pauses, resumes or reprioritises the job. Throws Conflict if the change's version is stale.
  void change(const pb::JobChange& change);
  // Writes its record again, unless it is ending.
  void restate();

 protected:
  // `on_resume` is called when the end of a pause has committed.
  RecordedJob(LeaderContext& context, const HeldScene& scene, const pb::JobRecord& record,
              pb::CountsRecord counts, std::function<void()> on_resume);

  // A change that is made here reaches etcd with the next write.
  pb::JobRecord& intend() { return intended_; }
  // Shows the intended record without a write. That is only for what any leader would fill in.
  void show_intended() { record_ = intended_; }
  void intend_ending(pb::JobRecord::Ending ending);
  void save();
  // Saves the record with new counts. Only one such write may be under way.
  void save(std::span<const uint32_t> counts, std::function<void()> on_commit);
  bool is_saving_counts() const { return intended_counts_.has_value(); }

  LeaderContext& context_;

 private:
  std::function<void()> add_record_to(Election::Writes& writes);

  const HeldScene& scene_;
  const std::function<void()> on_resume_;
  pb::JobRecord record_;
  pb::JobRecord intended_;
  pb::CountsRecord counts_;
  std::optional<pb::CountsRecord> intended_counts_;
  Instant ended_since_;
  Lifetime lifetime_;
};

}  // namespace ferry
