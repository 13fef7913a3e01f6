#pragma once

#include <algorithm>

#include "coordinator/membership/chores.h"
#include "coordinator/membership/copy_set.h"
#include "coordinator/membership/cut_finder.h"
#include "coordinator/membership/failure_detector.h"
#include "coordinator/membership/lag_finder.h"
#include "coordinator/membership/ring.h"
#include "coordinator/membership/speeds.h"

namespace ferry {

// The workers that the farm knows, their standings, and what makes their copies independent.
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
  // Answers a coordinator that makes its rounds of the workers, and notes what it has found.
  pb::Response take_roll(const pb::TakeRoll& roll);
  // Judges every worker. The answers of the accessors below change only here.
  void review();

  // These two changes are in etcd once any later write has committed.
  void set_draining(WorkerNumber worker, bool draining);
  void forget(WorkerNumber worker);
  void set_needed_for(WorkerNumber worker, std::string need);
  void set_puts_astray_until(WorkerNumber worker, Instant time) {
    members_[worker].puts_astray_until = time;
  }
  // The geometry of the largest scene.
  void set_needed_memory(uint64_t bytes) { needed_memory_ = bytes; }
  // Whether some job fits only workers that are draining or lag, which then go on working.
  void set_needs_the_draining(bool needs) { needs_the_draining_ = needs; }
  // Call it once no region or other blob is only on workers that have notice.
  void note_blobs_handed_over() { blobs_handed_over_at_ = revision_; }
  // `count` counts the regions and tiles that a worker has, and that none in service has.
  void count_last_copies_with(std::function<size_t(WorkerNumber)> count) {
    count_last_copies_ = std::move(count);
  }
  // Names the workers that get nowhere with some job, and says why.
  void set_hindered(const std::map<WorkerNumber, std::string>& workers);

  // One more than the highest worker number.
  size_t size() const { return members_.size(); }
  // The workers' numbers by name, without those that are forgotten.
  const std::map<std::string, WorkerNumber>& known() const { return numbers_; }
  Member& operator[](WorkerNumber worker) { return members_[worker]; }
  const Member& operator[](WorkerNumber worker) const { return members_[worker]; }
  Standing standing(uint32_t worker) const {
    return worker < traits_.size() ? traits_[worker].standing : Standing::kSilent;
  }
  bool is_up(uint32_t worker) const { return standing(worker) >= Standing::kLeaving; }
  bool is_staying(uint32_t worker) const { return standing(worker) > Standing::kLeaving; }
  bool can_write(uint32_t worker) const { return standing(worker) >= Standing::kRelieved; }
  bool is_in_service(WorkerNumber worker) const { return members_[worker].is_in_service(); }
  bool is_relieved(WorkerNumber worker) const {
    return standing(worker) == Standing::kRelieved || standing(worker) == Standing::kUnfit;
  }
  double speed(WorkerNumber worker) const { return traits_[worker].speed; }
  Duration usual_disk_wait() const { return speeds_.usual_disk_wait(); }
  DiskLedger& disks() const { return context_.disks; }
  bool has_a_store() const { return context_.store.exists(); }
  bool reaches_the_store(WorkerNumber worker) const {
    return members_[worker].store_trouble.empty();
  }
  const std::vector<WorkerNumber>& spared(Chore chore) const { return chores_.spared(chore); }
  bool is_spared(WorkerNumber worker, Chore chore) const {
    return std::ranges::binary_search(spared(chore), worker);
  }
  // Whether what these workers have needs one more holder, to run the chore.
  bool are_all_spared(std::span<const WorkerNumber> workers, Chore chore) const {
    return !workers.empty() &&
           std::ranges::all_of(workers, [&](WorkerNumber one) { return is_spared(one, chore); });
  }
  // Counts the workers whose heartbeats arrive, whether or not they are up, if any leader has ever
  // reached them.
  size_t count_heard() const;
  // Counts those that have lately had a plan from this leader.
  size_t count_in_touch() const;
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
  // Whether the repair of a finished job waits for those reports. It was last found to have its
  // copies at that `copies_revision`. If a worker has been given up since, it waits for none that
  // has restarted, since restarts may follow each other for ever.
  bool holds_up_repair_of(uint32_t job, uint64_t sound_at) const {
    return job < (sound_at < last_loss_ ? unreported_by_survivors_ : unreported_below_);
  }
  // Whether some worker that is leaving has notice. Its handover waits for no other's report.
  bool has_notices() const { return has_notices_; }
  // Whether those may still have the last copy of some region or other blob.
  bool are_blobs_being_handed_over() const {
    return has_notices_ && blobs_handed_over_at_ != revision_;
  }
  // Changes whenever a copy may have stopped counting: when `revision` changes, and when a worker
  // is no longer worth awaiting, or briefly down.
  uint64_t copies_revision() const { return copies_revision_; }
  const std::vector<WorkerNumber>& up() const { return up_; }
  const std::vector<WorkerNumber>& writable() const { return writable_; }
  // A worker that is up, and is draining or has notice, is leaving, unless the farm cannot do
  // without it for now.
  const std::vector<WorkerNumber>& leaving() const { return leaving_; }
  // Whether the worker waits for the Drainer's word that it may go. One that is leaving does. So
  // does one that is released, for the store: even one that is down may be back within the notice,
  // and have lost something.
  bool is_departing(WorkerNumber worker) const {
    return standing(worker) == Standing::kLeaving ||
           (members_[worker].is_released && is_up(worker));
  }
  std::vector<WorkerNumber> departing() const;
  // Whether the farm could do without these workers: two must remain, in two domains if it had two.
  // Those that are out of room do not count, and none is spared while a job needs its room.
  bool can_spare(const std::function<bool(WorkerNumber)>& is_spared) const;
  // The writable workers that are not relieved, or all of them if all are.
  const std::vector<WorkerNumber>& homes() const { return homes_; }

  // How many copies anything must have before it counts as saved. It is two, unless only one worker
  // can write, and the farm either knows two workers at most or has been down to one for a while.
  uint32_t copies() const { return copies_; }
  // How many it is given, as far as the workers allow, and how many if they are enough.
  uint32_t wanted_copies() const {
    return copies_ == 1 || writable_.size() < most_copies() ? copies_ : most_copies();
  }
  Spread spread() const { return {wanted_copies(), max<size_t>(domains_, 1)}; }
  // These two are less while a job has room for no more (schedule/concessions.h). They are for the
  // tiles of unfinished jobs, and for regions that the store has. Nothing else gives way.
  Spread spread_of_jobs() const {
    return {min(spread().copies, conceded_.copies), min(spread().domains, conceded_.domains)};
  }
  Spread spread_of_the_stored() const { return store_works_ ? spread_of_jobs() : spread(); }
  uint32_t most_copies() const { return context_.options.copies; }
  // How many there must be elsewhere before this worker may go.
  // Here and below, the default for `kept` is the whole `spread`.
  uint32_t copies_to_leave(WorkerNumber worker, std::optional<Spread> kept = {}) const {
    return is_up(worker) && members_[worker].has_notice
               ? 1
               : static_cast<uint32_t>(kept.value_or(spread()).copies);
  }
  // For clients, to whom copies in one of the farm's several domains are one.
  uint32_t independent_copies(Spread kept) const {
    const auto copies = static_cast<uint32_t>(kept.copies);
    if (has_a_store()) return max(2U, copies);
    return is_in_one_domain(kept) ? 1 : copies;
  }
  // Whether the workers that are not forgotten are in more than one failure domain.
  bool knows_domains() const { return knows_domains_; }
  // Existing data may live on with one copy, or in one failure domain. But a farm that has known
  // two workers, or two domains, never acknowledges a new job or scene on one. `require_writers`
  // throws RefusedForNow in that case. With a store, one worker is enough.
  bool can_take_new_data() const {
    if (has_a_store()) return !writable_.empty();
    return has_enough_writers() && !is_in_one_domain(spread_of_jobs()) && conceded_.copies > 1;
  }
  void require_writers() const;
  // Why `writable` is empty.
  std::string describe_lack_of_writers() const;
  // Why it has no room to keep new data apart, though it has the workers, or an empty string.
  std::string describe_lack_of_room() const;
  // The lowest number of a worker in its failure domain.
  uint32_t domain_number(WorkerNumber worker) const { return traits_[worker].domain; }
  bool spans_domains(std::span<const WorkerNumber> workers) const;
  // Whether copies on these two count as two: they differ in domain, if more than one has room.
  bool are_apart(WorkerNumber a, WorkerNumber b) const {
    return a != b && (domains_ < 2 || traits_[a].domain != traits_[b].domain);
  }
  // Whether a copy on this worker counts beside those. A third may share a domain if there are two.
  bool adds_a_copy(const CopySet& set, WorkerNumber worker, std::optional<Spread> kept = {}) const {
    if (set.size() >= (kept ? kept->domains : domains_)) return !set.contains(worker);
    return std::ranges::all_of(set, [&](WorkerNumber other) { return are_apart(worker, other); });
  }
  // The first of these workers that count, and that make independent copies, up to `most`.
  CopySet independent(std::span<const WorkerNumber> workers, uint32_t most, const auto& counts,
                      std::optional<Spread> kept = {}) const {
    CopySet set;
    for (uint32_t pass = 0; pass < max(most, 2U) - 1; ++pass) {
      for (const WorkerNumber worker : workers) {
        if (set.size() == most) return set;
        if (adds_a_copy(set, worker, kept) && counts(worker)) set.push_back(worker);
      }
    }
    return set;
  }
  // How many independent copies these holders make, and how many those that are staying make.
  uint32_t copies_among(std::span<const WorkerNumber> workers) const;
  uint32_t staying_copies_among(std::span<const WorkerNumber> workers,
                                std::optional<Spread> kept = {}) const;
  const Ring& ring() const { return ring_; }

  // A hash of everything that decides whether the worker's copies count, and whether it may get
  // more.
  uint64_t state_hash(WorkerNumber worker) const;

  // Changes whenever `up`, `writable`, `leaving` or `homes` does.
  uint64_t revision() const { return revision_; }
  // A pb::LiveWorkers, which every worker is sent, and which is therefore kept encoded.
  std::string encoded_live_workers(uint64_t since) const;
  pb::WorkerInfo info(WorkerNumber worker) const;

 private:
  friend class Invariants;

  // The facts that are looked up for every tile and region, packed together for the CPU's cache.
  struct Traits {
    Standing standing = Standing::kSilent;
    uint32_t domain = 0;
    double speed = 1;
  };

  bool may_inherit_soon(const Member& member) const;
  bool can_spare_the_lagging() const;
  void review_recalls(bool is_due);
  void begin_departure(Member& member);
  bool judge_all();
  void list_by_standing();
  void list_domains();
  void review_absences();
  void review_speeds();
  void review_chores();
  WorkerNumber enroll(const std::string& name);
  uint32_t next_version() const;
  void save(const Member& member);
  bool has_enough_writers() const { return writable_.size() >= (numbers_.size() > 1 ? 2 : 1); }
  bool is_in_one_domain(Spread kept) const { return knows_domains_ && kept.domains < 2; }
  bool keeps_its_name(const Member& member) const;
  void note_rival(Member& member, const std::string& address);
  void admit(Member& member, const pb::WorkerRecord& claimed);
  void list_live_workers();
  void encode_listings();

  LeaderContext& context_;
  std::function<void(WorkerNumber)> on_restart_;
  std::vector<Member> members_;
  FailureDetector detector_{context_, members_};
  LagFinder lags_{context_.endpoint, members_};
  CutFinder cuts_{context_.runtime, members_, lags_};
  std::function<size_t(WorkerNumber)> count_last_copies_ = [](WorkerNumber) { return 0; };
  uint64_t recalls_reviewed_at_ = 0;  // A `revision`.
  std::vector<Traits> traits_;
  std::map<std::string, WorkerNumber> numbers_;
  std::vector<WorkerNumber> up_;
  std::vector<WorkerNumber> writable_;
  std::vector<WorkerNumber> leaving_;
  Ring ring_;
  std::vector<WorkerNumber> homes_;
  Speeds speeds_;
  Chores chores_;
  uint64_t needed_memory_ = 0;
  bool needs_the_draining_ = false;
  Instant next_upkeep_;
  uint32_t copies_ = 2;
  Instant last_not_alone_;
  Spread conceded_{CopySet::kMost};
  bool store_works_ = false;
  size_t domains_ = 0;          // Among the writable workers, as far as copies need them.
  bool knows_domains_ = false;  // Among all that are not forgotten.
  bool live_workers_changed_ = false;
  std::string listings_;  // Each worker's encoded entry, in the order in which they changed.
  std::map<uint64_t, size_t> listings_since_;  // Where those of each revision begin.
  uint64_t revision_ = 1;
  uint64_t copies_revision_ = 1;
  bool store_is_out_of_reach_ = false;  // That decides whether its copies count.
  size_t briefly_down_ = 0;
  size_t worth_awaiting_ = 0;
  uint32_t unreported_below_ = ~0U;
  uint32_t unreported_by_survivors_ = ~0U;
  uint64_t last_loss_ = 0;      // The `copies_revision` at which a worker was last given up.
  bool has_survivors_ = false;  // Then only the leader is new, and the farm is not starting.
  bool has_notices_ = false;
  uint64_t blobs_handed_over_at_ = 0;  // A `revision`.
  Instant last_review_;
};

}  // namespace ferry
