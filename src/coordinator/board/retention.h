#pragma once

#include "coordinator/blobs/shot_store.h"
#include "coordinator/board/admission.h"
#include "coordinator/board/sequence_rooms.h"
#include "coordinator/jobs/job.h"

namespace ferry {

// Decides how long finished jobs are kept, and so how much room is left for new ones. No image is
// deleted before its promised time: new jobs are refused instead. After that time an image stays
// until the farm is half full, and then the oldest goes first. A transient job goes at once. Time
// is measured by the FarmClock, so a change of leader can only lengthen it.
//
// A job takes room for its image, its shot and the images that the shot brought. The room is what
// the workers' disks have to spare, so jobs expire no matter what is filling the disks.
//
// Jobs are admitted by the room of the workers that can write now. But the farm is half full only
// if it would be with all its workers, since those that are down may be late to boot. If they stay
// away, an image expires only when its room is wanted, and if that frees room on those that are up.
//
// With a store, what the workers have of a finished image is only a cache. Images are then kept by
// the stated limits alone. The workers' disks and memory limit only what the store does not have,
// and so a cancelled or transient job expires for their sake as it would with no store.
class Retention {
 public:
  Retention(LeaderContext& context, const Membership& membership,
            const std::map<uint32_t, Job>& jobs, const ShotStore& shots)
      : context_(context), membership_(membership), jobs_(jobs), shots_(shots) {}

  // For how much longer a job that has ended must be kept.
  Duration kept_for(const Job& job) const;
  // Throws BadInput if the job could never run. A frame of a sequence that was accepted need not
  // suit a small worker that has joined since.
  void check_size_of(const pb::JobRecord& record, const HeldScene* scene) const;
  // The same, and throws NoRoom if it does not fit now. `arriving` has the jobs that are accepted
  // but not yet on the board. A frame may have whatever room its sequence is not using.
  void check_room_for(const pb::JobRecord& record,
                      const std::map<uint32_t, pb::JobRecord>& arriving,
                      const HeldScene* scene = nullptr) const;
  // Sets aside, on each disk, its part of what the unfinished and `arriving` jobs may yet write.
  void claim_room(const std::map<uint32_t, pb::JobRecord>& arriving);
  // The same, for a job that has just joined `arriving`.
  void admit(const pb::JobRecord& record, const std::map<uint32_t, pb::JobRecord>& arriving);
  // Returns the jobs that should expire now.
  std::vector<uint32_t> review();
  // Returns the jobs whose images the workers should leave to the store.
  std::vector<uint32_t> images_in_the_way();
  // Whether blobs take half of the disks, or something has just been refused for want of room.
  bool are_disks_crowded() const;
  // How many more bytes of images and shots the farm would admit.
  uint64_t free_bytes(const std::map<uint32_t, pb::JobRecord>& arriving) const;
  pb::RoomInfo info() const;

  SequenceRooms sequences;

 private:
  using Workers = std::vector<WorkerNumber>;
  struct Backlogs {
    std::map<std::string_view, uint64_t> by_artist;
    uint64_t all = 0;
  };
  // A large board in sums: its jobs as `claim_room` last found them, and all that have come since.
  // A job that would fit beside those is admitted without a look at each.
  struct Census {
    // By artist, and by whether they are unfinished, await the store, and are on the workers.
    std::map<std::tuple<std::string, bool, bool, bool>, Tenant> tenants;
    uint64_t ended_bytes = 0;

    void add(const Tenant& tenant);
  };

  // The part of a sequence's room that none of its unfinished jobs has.
  struct UnusedRoom {
    uint32_t sequence;
    uint64_t bytes;  // For its frame to write.
    Tenant tenant;   // With the sequence's shots and images as well.
  };

  std::vector<UnusedRoom> unused_rooms(const std::map<uint32_t, pb::JobRecord>& arriving) const;
  uint64_t ended_bytes() const;
  std::optional<Tenant> tenant_of(const Job& job) const;
  Tenant tenant_of(const pb::JobRecord& arriving) const;
  bool fits_beside_the_census(const pb::JobRecord& record, uint64_t bytes) const;
  uint64_t copies() const { return membership_.most_copies(); }
  Workers workers_expected(Duration absence) const;
  bool are_many_absent(Duration least) const;
  bool do_disks_mislead() const;
  uint64_t tiles_of_the_whole_farm() const;
  JobLimits limits(const Workers& workers, std::optional<uint64_t> ended = {}) const;
  JobLimits limits_of_the_whole_farm() const;
  std::optional<uint64_t> spare_room(const Workers& workers) const;
  // What the unfinished and `arriving` jobs and the sequences, but for one, may yet write of each
  // copy.
  Backlogs backlogs(const std::map<uint32_t, pb::JobRecord>& arriving, uint32_t but = 0) const;
  uint64_t claim_of(const Backlogs& backlogs, uint64_t spare) const;
  void check_disks_for(const pb::JobRecord& record, uint64_t bytes, const Backlogs& backlogs,
                       uint64_t spare) const;
  bool frees_room(const Job& job, bool are_some_booting) const;
  void make_way(std::span<const Job* const> old, std::vector<uint32_t>& expired);
  uint64_t bytes_of(const Job& job) const;
  void give_up_strays_if_full();

  LeaderContext& context_;
  const Membership& membership_;
  const std::map<uint32_t, Job>& jobs_;
  const ShotStore& shots_;
  std::optional<Census> census_;
  Instant last_room_ = context_.runtime.now();  // Since then the farm has lacked room.
  Instant next_making_way_;
  Instant last_long_absence_ = Instant::min();  // Of many workers, for long enough to be repaired.
};

}  // namespace ferry
