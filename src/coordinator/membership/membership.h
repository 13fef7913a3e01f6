#pragma once

#include <algorithm>

#include "coordinator/membership/failure_detector.h"
#include "coordinator/membership/stragglers.h"

namespace ferry {

// The workers that the farm knows, and which of them are up and may be given copies and work.
//
// A forgotten worker's number goes to the next that joins, whose sessions count on from the last.
// To everyone else that looks like a restart with an empty disk, which is always safe.
class Membership {
 public:
  using Member = ferry::Member;

  static constexpr const char* kPrefix = "workers/";
  static std::string record_key(uint32_t number) { return fmt::format("{}{:05}", kPrefix, number); }

  // `on_restart` is called for a worker whose earlier reports no longer hold.
  Membership(LeaderContext& context, const Election::Entries& entries,
             std::function<void(WorkerNumber)> on_restart);

  // A number whose record is missing is vacant, and its worker enrolls again.
  void add_vacancies_below(uint32_t number);

  // Returns null for a heartbeat from a replaced process, from one whose name another has, or from
  // a stranger that is leaving. Throws BadInput if the worker may not join.
  Member* hear(const pb::Heartbeat& heartbeat);
  // Decides who is up. The answers of the accessors below change only here.
  void review();

  // These two changes are in etcd once any later write has committed.
  void set_draining(WorkerNumber worker, bool draining);
  void forget(WorkerNumber worker);
  void set_needed_for(WorkerNumber worker, std::string need);
  // Names the workers that get nowhere with some job, and says why. They count as slow.
  void set_hindered(std::map<WorkerNumber, std::string> workers) { hindered_ = std::move(workers); }

  // One more than the highest worker number.
  size_t size() const { return members_.size(); }
  // The workers' numbers by name, without those that are forgotten.
  const std::map<std::string, WorkerNumber>& known() const { return numbers_; }
  Member& operator[](WorkerNumber worker) { return members_[worker]; }
  const Member& operator[](WorkerNumber worker) const { return members_[worker]; }
  bool is_up(uint32_t worker) const { return worker < traits_.size() && traits_[worker].up; }
  bool can_write(uint32_t worker) const {
    return worker < traits_.size() && traits_[worker].writable;
  }
  // About how many bytes of regions and finished tiles it has been told to hold, and lacks.
  uint64_t awaited_bytes(WorkerNumber worker) const { return context_.awaited_bytes[worker]; }
  // The bytes that its disk will have free once it has those. It may be negative.
  double unpromised_disk(WorkerNumber worker) const {
    return static_cast<double>(members_[worker].free_bytes) -
           static_cast<double>(awaited_bytes(worker));
  }
  // The bytes that must stay free on its disk so that the accepted jobs can finish.
  uint64_t reserve_of_jobs(WorkerNumber worker) const {
    return kDiskReserveOfJobs + context_.claimed_bytes[worker];
  }
  // The bytes that a new scene must leave free.
  uint64_t reserve(WorkerNumber worker) const { return max(kDiskReserve, reserve_of_jobs(worker)); }
  double spare_disk(WorkerNumber worker) const {
    return unpromised_disk(worker) - static_cast<double>(reserve(worker));
  }
  // Asks for old images to make way, after a refusal for want of so many bytes on all the disks.
  void want_room(uint64_t bytes) const {
    context_.wanted_bytes = max(context_.wanted_bytes, bytes);
  }
  // Counts the workers whose heartbeats arrive, whether or not they are up.
  size_t count_heard() const;
  bool seems_to_run(WorkerNumber worker) const { return detector_.seems_to_run(members_[worker]); }
  // Whether the worker is expected back, and has been down for less than `time`.
  bool is_briefly_down(WorkerNumber worker, Duration time = kRepairDelay) const;
  // For how long a job waits for something that only workers that are down may have.
  Duration longest_wait() const { return std::max(context_.options.keep_unused, kBootingTime); }
  // The first few of their names, and how many more there are.
  std::string names_of(std::span<const WorkerNumber> workers) const;
  // Whether the repair of a copy should wait for the worker. It should not if the worker lacked the
  // copy when it went, since one that keeps crashing is always briefly down.
  bool is_worth_awaiting(WorkerNumber worker, bool had_the_copy = true) const;
  // Whether every worker that is up, or may be about to come up, has said what it has of this job.
  bool all_have_reported_on(uint32_t job) const { return job >= unreported_below_; }
  // Changes whenever a copy may have stopped counting: when `revision` changes, and when a worker
  // is no longer worth awaiting, or briefly down.
  uint64_t copies_revision() const { return copies_revision_; }
  const std::vector<WorkerNumber>& up() const { return up_; }
  const std::vector<WorkerNumber>& writable() const { return writable_; }
  // A worker that is up and draining is leaving, unless the farm cannot do without it for now. It
  // is not writable. Its copies may be read, but are not counted.
  const std::vector<WorkerNumber>& leaving() const { return leaving_; }
  bool is_staying(uint32_t worker) const { return is_up(worker) && !traits_[worker].leaving; }
  // Whether the farm could do without these workers: two must remain, in two domains if it had two.
  bool can_spare(const std::function<bool(WorkerNumber)>& is_spared) const;
  // A slow worker keeps its copies, but is given rays and units only if nobody else can take them.
  // One that is in a crash loop counts as slow.
  bool is_slow(WorkerNumber worker) const { return is_up(worker) && traits_[worker].slow; }
  bool is_hindered(WorkerNumber worker) const {
    return is_slow(worker) && hindered_.contains(worker);
  }
  // The writable workers that are not slow, or all of them if all are slow.
  const std::vector<WorkerNumber>& homes() const { return homes_; }

  // How many copies anything must have before it counts as saved. It is two, unless only one worker
  // can write, and the farm either knows two workers at most or has been down to one for a while.
  uint32_t copies() const { return copies_; }
  // The same for clients, to whom two copies in one of the farm's several domains are one.
  uint32_t independent_copies() const { return is_in_one_domain() ? 1 : copies_; }
  // Existing data may live on with one copy, or in one failure domain. But a farm that has known
  // two workers, or two domains, never acknowledges a new job or scene on one. `require_writers`
  // throws RefusedForNow in that case.
  bool can_take_new_data() const { return has_enough_writers() && !is_in_one_domain(); }
  void require_writers() const;
  bool spans_domains(std::span<const WorkerNumber> workers) const;
  // Whether copies on these two count as two: they differ in domain, if more than one can write.
  bool are_apart(WorkerNumber a, WorkerNumber b) const {
    return a != b && (!has_domains_ || traits_[a].domain != traits_[b].domain);
  }
  // How many independent copies these holders make: 0, 1 or 2.
  uint32_t copies_among(std::span<const WorkerNumber> workers) const;
  // Picks a writable worker that is apart from `other`, which may be kNoWorker. The same `lot`
  // gives the same worker, and consecutive lots go round them all. Returns kNoWorker if there is
  // none.
  WorkerNumber pick(uint64_t lot, WorkerNumber other) const;

  // A hash of everything that decides whether the worker's copies count, and whether it may get
  // more.
  uint64_t state_hash(WorkerNumber worker) const;

  // Changes whenever `up`, `writable`, `leaving` or `homes` does.
  uint64_t revision() const { return revision_; }
  pb::LiveWorkers live_workers(uint64_t since) const;
  pb::WorkerInfo info(WorkerNumber worker) const;

 private:
  // The facts that are looked up for every tile and region, packed together for the CPU's cache.
  struct Traits {
    bool up = false;
    bool writable = false;
    bool leaving = false;
    bool slow = false;
    uint32_t domain = 0;
  };

  bool is_in_a_crash_loop(const Member& member) const;
  void list_traits();
  void review_absences();
  void find_stragglers();
  WorkerNumber enroll(const std::string& name);
  uint32_t next_version() const;
  void save(const Member& member);
  bool has_enough_writers() const { return writable_.size() >= (numbers_.size() > 1 ? 2 : 1); }
  bool is_in_one_domain() const { return knows_domains_ && !has_domains_; }
  void note_rival(Member& member, const std::string& address);
  void admit(Member& member, const pb::WorkerRecord& claimed);
  void list_live_workers();

  LeaderContext& context_;
  std::function<void(WorkerNumber)> on_restart_;
  std::vector<Member> members_;
  FailureDetector detector_{context_, members_};
  std::vector<Traits> traits_;
  std::map<std::string, WorkerNumber> numbers_;
  std::vector<WorkerNumber> up_;
  std::vector<WorkerNumber> writable_;
  std::vector<WorkerNumber> leaving_;
  std::vector<WorkerNumber> slow_;
  std::vector<WorkerNumber> homes_;
  Stragglers stragglers_;
  std::map<WorkerNumber, std::string> hindered_;
  Instant next_straggler_review_;
  uint32_t copies_ = 2;
  Instant last_not_alone_;
  bool has_domains_ = false;    // Among the writable workers.
  bool knows_domains_ = false;  // Among all that are not forgotten.
  bool live_workers_changed_ = false;
  uint64_t revision_ = 1;
  uint64_t copies_revision_ = 1;
  size_t briefly_down_ = 0;
  size_t worth_awaiting_ = 0;
  uint32_t unreported_below_ = ~0U;
  Instant last_review_;
};

}  // namespace ferry
