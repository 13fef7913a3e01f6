#pragma once

#include "coordinator/job.h"
#include "coordinator/scene_library.h"
#include "coordinator/scene_turns.h"

namespace ferry {

// Every job that the farm remembers, and which of them are being traced. A job enters only once
// etcd has it, and leaves only long after it has ended. Jobs start by priority and then in order. A
// few run together, so that one's tail is filled by the next.
class JobBoard {
 public:
  JobBoard(LeaderContext& context, const Roster& roster, const BlobDirectory& directory,
           SceneLibrary& library, const Election::Entries& entries);

  std::map<uint32_t, Job>& jobs() { return jobs_; }
  // Throws NotFound.
  Job& find(uint32_t number);
  // Of a job that is recorded, or is being.
  std::optional<uint32_t> number_for(const std::string& request_key) const;

  // Whether some job is paused for want of this shot, or of an image that it names.
  bool awaits_shot(const BlobId& shot) const;

  // Throws RefusedForNow if the queue is full.
  void check_room() const;
  // Numbers the job and starts to record it. It is on the board by the time a later write has
  // landed.
  uint32_t add(pb::JobRecord record);
  // Expires a job that has ended.
  void forget(uint32_t number);

  // While `hold_new` is set, no further job starts.
  void review(bool hold_new);
  bool is_idle() const;

 private:
  void put_on_board(const pb::JobRecord& record, const pb::CountsRecord& counts);
  void schedule(bool hold_new);
  // For each of these that may not be traced now because of its scene, why. The best claim is
  // first.
  std::map<uint32_t, std::string> waits_for_memory(std::span<Job* const> line);
  void mark_traced_scenes();
  void teach(Job& job) const;
  void expire();

  LeaderContext& context_;
  const Roster& roster_;
  const BlobDirectory& directory_;
  SceneLibrary& library_;
  std::map<uint32_t, Job> jobs_;
  std::map<std::string, uint32_t> numbers_by_key_;
  SceneTurns turns_;
  size_t being_recorded_ = 0;
};

// The most that the frames being traced may take together, on the smallest worker that is up.
uint64_t frame_memory(const Roster& roster);

}  // namespace ferry
