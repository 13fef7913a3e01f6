#pragma once

#include <map>
#include <unordered_map>

#include "coordinator/common/disk_pressure.h"
#include "coordinator/common/room_apart.h"
#include "protocol/control.pb.h"

namespace ferry {

// Why something wants room on a disk. Each may take some that those before it must leave free.
enum class Need : uint8_t {
  kNew,       // A scene, a bake or a move, which can be refused or put off.
  kAdmitted,  // An upload that is waited for. It leaves the room of all the accepted jobs.
  kSpare,     // A further copy of what the store has. It leaves all the room of the first job.
  kRepair,    // A copy that is lacking. It leaves that room too, up to half of the disk.
  kJob,       // What an accepted job cannot do without. It leaves only enough for the disk to work.
  kVital,     // Something tiny, or something's last copy. It is tried whatever the room.
};

// The room on the workers' disks: what they report free, less what has been promised to copies that
// are on their way, and what is set aside for jobs. So no room is given out twice. Workers that
// share a volume share all of that.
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

    int64_t bytes_on(WorkerNumber worker) const {
      return worker < bytes_.size() ? bytes_[worker] : 0;
    }
    void add(WorkerNumber worker, int64_t bytes);
    void clear(WorkerNumber worker) { add(worker, -bytes_on(worker)); }
    void clear();

   private:
    DiskLedger& ledger_;
    std::vector<int64_t> bytes_;  // By worker.
  };

  struct Disk {
    uint64_t free = 0;
    uint64_t used = 0;    // By the farm.
    uint64_t tiles = 0;   // The part of that which images take.
    uint64_t size = 0;    // Of its volume, or zero if that is not known.
    uint64_t volume = 0;  // Its file system, which several workers may share.
    uint64_t domain = 0;  // A hash of its failure domain.
    Instant measured_at;  // Zero until its worker has been heard.
    int64_t promised = 0;
    uint64_t queued = 0;         // For what the unfinished jobs may yet write to its volume.
    uint64_t for_the_first = 0;  // The same for the first job.
    uint64_t set_aside = 0;      // The part of that which no repair may take.
  };

  // What counts as a disk's room for jobs.
  enum class Measure : uint8_t {
    kSpare,          // What is free and not promised.
    kFree,           // What is free.
    kUtmost,         // This and the next two have half of the reserve as well.
    kWithoutImages,  // What would be free if all tiles were deleted,
    kWithoutData,    // or all that the farm has there.
    kWholeVolume,    // What would be free if nobody had anything there.
  };

  // What the unfinished jobs are waiting for, which may therefore take their room.
  struct Awaited {
    std::string scene;     // That of the first job.
    bool uploads = false;  // Some job has lost blobs that only a client can bring back.
    bool by_all = false;   // No job is being traced meanwhile.
  };

  // What a volume would need to take some new blobs.
  struct Shortage {
    WorkerNumber worker = kNoWorker;
    uint64_t needed = 0;
    uint64_t kept = 0;     // For jobs, repairs and promises.
    uint64_t used = 0;     // By the farm.
    uint64_t lacking = 0;  // Times the number of volumes, which is what to `want`.
  };

  explicit DiskLedger(const Runtime& runtime) : pressure(runtime), runtime_(runtime) {}

  void hear(WorkerNumber worker, const pb::Heartbeat& heartbeat);
  Disk& operator[](WorkerNumber worker) { return disks_[worker]; }
  // What is promised to any other worker takes no room from those that share its volume.
  void set_writers(Workers workers);

  // The bytes that such a need must leave free.
  uint64_t reserve(WorkerNumber worker, Need need) const;
  // The bytes that it may take, which may be negative.
  double room(WorkerNumber worker, Need need) const;
  bool fits(WorkerNumber worker, uint64_t bytes, Need need) const {
    return need == Need::kVital || static_cast<double>(bytes) <= room(worker, need);
  }
  // A bake does not say which scene it makes, so any may be the one that the jobs wait for.
  uint64_t reserve_of_bakes(WorkerNumber worker) const {
    return max(kDiskReserve, reserve(worker, Need::kAdmitted));
  }

  // Notes that a copy must stay in its failure domain, because this worker in another has no room
  // for so many bytes. The worker is out of room until it has, or until it is time to try it again.
  void note_refusal(WorkerNumber worker, uint64_t bytes);
  bool is_out_of_room(WorkerNumber worker) const { return refusals_.contains(worker); }
  // Call it when things have been deleted, since they may be the ones that had no room.
  void forget_refusals();
  // What the farm makes do with for the sake of an accepted job (schedule/concessions.h).
  void concede(std::optional<Spread> spread, bool keeps_the_draining = false);
  bool keeps_the_draining() const { return keeps_the_draining_; }
  const std::optional<Spread>& concession() const { return concession_; }
  // Returns true if that, or who is out of room, has changed since the last call.
  bool review_refusals();

  uint64_t room_for_scenes(Workers workers) const;
  // Returns the volume that would lack most if each worker took so many bytes.
  Shortage shortage_of(const std::map<WorkerNumber, uint64_t>& bytes, Need need) const;
  // A worker's figure may still count the source that a bake has just deleted. So call this before
  // a scene or bake is refused. It throws NotYetKnown until every figure is newer than its first
  // call.
  void confirm_shortage(const std::string& subject, Workers workers);

  // Whether the disk of one of these workers is nearly full of the farm's data.
  bool is_any_crowded(Workers workers) const;

  // One that is down has the room that it last reported, and one that was never heard any amount.
  // Those on one volume have equal parts of it.
  std::vector<double> rooms_for_jobs(Workers workers, Measure measure) const;
  // The sum of those, as far as so many copies can be kept apart in it (room_apart.h).
  uint64_t room_for_jobs(Workers workers, Spread spread, Measure measure = Measure::kSpare) const;
  // These replace what was set aside. Each disk gives in proportion to its room, but the first job
  // keeps repairs off half of a disk at most.
  void set_aside_for_the_queue(uint64_t bytes, Workers workers, Spread spread);
  void set_aside_for_the_first(uint64_t bytes, Workers workers, Spread spread);

  Awaited awaited;
  DiskPressure pressure;  // No figure of room depends on it.

 private:
  friend class Invariants;

  // A worker measures its volume once a second, and knows only of its own writes in between. So the
  // ledger counts those of the others, whose promises end as soon as they report them.
  struct Volume {
    int64_t promised = 0;  // To its writers.
    uint64_t written = 0;  // By all its workers, ever.
  };
  struct Sharer {
    bool is_a_writer = false;
    uint64_t stored = 0;
    uint32_t age_ms = 0;            // Of its last figure.
    uint64_t heard_at_written = 0;  // The volume's `written` at its last heartbeat.
    uint64_t counted = 0;           // How much of `written` that figure surely allows for.
  };
  struct Refusal {
    uint64_t bytes = 0;
    Instant at;
  };

  double free_now(WorkerNumber worker) const;
  double unpromised(WorkerNumber worker) const;
  std::vector<double> usable(Workers workers, Spread spread, Measure measure) const;
  std::map<uint64_t, double> divide(uint64_t bytes, Workers workers, Spread spread) const;

  const Runtime& runtime_;
  std::vector<Disk> disks_ = std::vector<Disk>(kMaxWorkers);
  std::vector<Sharer> sharers_ = std::vector<Sharer>(kMaxWorkers);
  std::unordered_map<uint64_t, Volume> volumes_;  // Those that have writers.
  std::map<WorkerNumber, Refusal> refusals_;
  std::optional<Spread> concession_;
  bool keeps_the_draining_ = false;
  bool has_news_ = false;
};

}  // namespace ferry
