#pragma once

#include <map>
#include <set>

#include "coordinator/config/timing.h"
#include "protocol/control.pb.h"

namespace ferry {

// Why something wants room on a disk. Each may take some that those before it must leave free.
enum class Need : uint8_t {
  kNew,     // A scene, a bake or a move, which can be refused or put off.
  kRepair,  // Another copy of something. It leaves only the room of the accepted jobs.
  kJob,     // What an accepted job cannot do without. It leaves only enough for the disk to work.
  kVital,   // Something tiny, or something that has no copy. It is tried whatever the room.
};

// The room on the workers' disks: what they report free, less what has been promised to copies that
// are on their way, and what is set aside for jobs. So no room is given out twice.
class DiskLedger {
 public:
  using Workers = std::span<const WorkerNumber>;

  // Room that counts as taken until the promise is cleared or destroyed.
  class Promise {
   public:
    explicit Promise(DiskLedger& ledger) : ledger_(ledger) {}
    Promise(const Promise&) = delete;
    Promise& operator=(const Promise&) = delete;
    ~Promise() { clear(); }

    void add(WorkerNumber worker, int64_t bytes);
    void clear(WorkerNumber worker) { add(worker, worker < bytes_.size() ? -bytes_[worker] : 0); }
    void clear();

   private:
    DiskLedger& ledger_;
    std::vector<int64_t> bytes_;  // By worker.
  };

  struct Disk {
    uint64_t free = 0;
    uint64_t used = 0;    // By the farm.
    uint64_t volume = 0;  // Its file system, which several workers may share.
    uint64_t domain = 0;  // A hash of its failure domain.
    Instant measured_at;  // Zero until its worker has been heard.
    int64_t promised = 0;
    uint64_t set_aside = 0;  // For what unfinished jobs may yet write to its volume.
  };

  // What a volume would need to take some new blobs.
  struct Shortage {
    WorkerNumber worker = kNoWorker;
    uint64_t needed = 0;
    uint64_t kept = 0;     // For jobs, repairs and promises.
    uint64_t used = 0;     // By the farm.
    uint64_t lacking = 0;  // Times the number of volumes, which is what to `want`.
  };

  explicit DiskLedger(const Runtime& runtime) : runtime_(runtime) {}

  void hear(WorkerNumber worker, const pb::Heartbeat& heartbeat);
  Disk& operator[](WorkerNumber worker) { return disks_[worker]; }

  // The bytes that such a need must leave free.
  uint64_t reserve(WorkerNumber worker, Need need) const;
  // The bytes that it may take, which may be negative.
  double room(WorkerNumber worker, Need need) const;
  bool fits(WorkerNumber worker, uint64_t bytes, Need need) const {
    return need == Need::kVital || static_cast<double>(bytes) <= room(worker, need);
  }

  uint64_t room_for_scenes(Workers workers) const;
  // Returns the volume that would lack most if each worker took so many bytes.
  Shortage shortage_of(const std::map<WorkerNumber, uint64_t>& bytes) const;
  // A worker's figure may still count the source that a bake has just deleted. So call this before
  // a scene or bake is refused. It throws NotYetKnown until every figure is newer than its first
  // call.
  void confirm_shortage(const std::string& subject, Workers workers);

  // Whether copies of what the store has should make way: a shortage is being confirmed, or the
  // disk of one of these workers is nearly full of the farm's data.
  bool is_short() const { return runtime_.now() - last_shortage_ < kReportingTime; }
  bool is_any_crowded(Workers workers) const;
  void note_shortage() { last_shortage_ = runtime_.now(); }
  // Notes that some are doing so. No shortage is confirmed until the disks have had time to show
  // it.
  void note_eviction() { last_eviction_ = runtime_.now(); }
  Instant last_eviction() const { return last_eviction_; }

  // No worker or failure domain counts for more than all the others, since copies are kept apart.
  // One that is down has the room that it last reported, and one that was never heard any amount.
  uint64_t room_for_jobs(Workers workers) const;
  // Replaces what was set aside for jobs. Each disk gives in proportion to its room.
  void set_aside(uint64_t bytes, Workers workers);
  // The few workers that lack room for an even share of a job, if the rest have room for all of it.
  std::set<WorkerNumber> cramped_by(uint64_t bytes, Workers workers) const;

  // Asks for old images to make way, after a refusal for want of so many bytes on all the disks.
  void want(uint64_t bytes) { wanted_ = max(wanted_, bytes); }
  // Returns what has been wanted since the last call, beyond what absent workers will bring back.
  uint64_t take_wanted(uint64_t coming_back);
  // When that was last more than nothing.
  Instant last_lack() const { return last_lack_; }

 private:
  double unpromised(WorkerNumber worker) const;
  std::vector<uint64_t> rooms_for_jobs(Workers workers) const;

  const Runtime& runtime_;
  std::vector<Disk> disks_ = std::vector<Disk>(kMaxWorkers);
  Instant last_shortage_;
  Instant last_eviction_;
  uint64_t wanted_ = 0;
  Instant last_lack_ = Instant::min();
  std::map<std::string, Instant> shortages_;  // When each was first seen.
};

}  // namespace ferry
