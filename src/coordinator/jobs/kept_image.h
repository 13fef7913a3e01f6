#pragma once

#include "coordinator/film/film_ledger.h"
#include "coordinator/film/tile_reports.h"
#include "coordinator/jobs/recorded_job.h"

namespace ferry {

// Where a job's tiles are kept, on the workers and in the store, and whether that is enough.
//
// The workers' packed reports are always here, and the audits of a job that has ended need nothing
// else. While the job is open, its FilmLedger is told of every report too. An image that is evicted
// has no reports.
class KeptImage {
 public:
  // What a job that has ended may need to be opened for, the most pressing first.
  enum class Errand : uint8_t {
    kHandover,  // Some tile is only on workers that are leaving.
    kRepair,    // Some tile is short of copies.
    kRetrace,   // Some tile of a finished image has none.
    kUpkeep,    // The store lacks the image, or there are copies to spare.
  };

  KeptImage(LeaderContext& context, const Membership& membership, const RecordedJob& job)
      : context_(context), membership_(membership), job_(job) {}

  // `film` must last until `close`. `on_stored` is called when the store's tiles have changed.
  void open(FilmLedger& film, std::function<void()> on_stored);
  void close();
  // Returns true if the worker's states have changed.
  bool hear(WorkerNumber worker, const pb::JobReport& report);
  // Rises whenever the workers or the store have other states of its tiles.
  uint64_t revision() const { return revision_; }
  // Call it when new counts have been recorded.
  void forget_audit() { audited_at_ = counted_at_ = 0; }

  // Whether the job has ended, and its reports or the workers have changed since the last audit.
  bool is_due_for_audit() const;
  void audit();
  // The most pressing of those that the last audit found.
  std::optional<Errand> errand() const;
  // Whether the job has ended, and an audit has just found every tile on a worker that is up.
  bool is_at_hand() const { return is_audited() && !findings_.has_lost_tiles; }
  bool is_on_disks() const { return !reports_.empty(); }
  bool has_all_reports() const { return membership_.all_have_reported_on(job_number(job_.id())); }
  bool may_copy_tiles() const { return may_repair() || membership_.has_notices(); }
  bool has_lost_tiles() const;
  // A worker that may have some is awaited for so long.
  bool has_lost_tiles_for_good(Duration patience) const;
  // Counts the tiles for which a worker that is leaving, or down, may still be needed.
  size_t count_relying_on(WorkerNumber worker) const;
  // Counts the tiles that the worker may have, and that no worker in service has.
  size_t count_last_copies_on(WorkerNumber worker) const;
  // Whether a departing worker would leave tiles to the store, which has not been seen to have them
  // since the worker began to leave. Those tiles rely on the worker until the packs are listed.
  bool needs_listing_for(WorkerNumber worker) const;
  // Whether a drain waits for a tile that will not be traced again, and that only a failing disk
  // may have. Such a job expires as soon as it may, or that drain might never end.
  bool holds_up_a_drain() const;
  // See FilmLedger::settle_keepers.
  std::vector<WorkerNumber>& stand_ins() { return stand_ins_; }
  void describe_copies(pb::JobInfo& info) const;

  // Whether the store is to have the finished image, and whether it has.
  bool is_for_the_store() const;
  bool is_stored() const;
  bool is_safe_in_the_store() const { return is_stored() && !context_.store.is_out_of_reach; }
  // Null unless the job is open, and was for the store when it was opened.
  StoredImage* in_store() const { return stored_.get(); }
  // A store that has been moved probably has the image, so until that store has been listed, none
  // of the image is put or traced again.
  bool awaits_its_listing() const;
  // Forgets the workers' copies of a closed job's tiles, which they have been told to delete. Their
  // reports may be older than that, and are ignored until the eviction ends.
  void evict();
  // Ends an eviction if the store no longer has the whole image, and returns true if so.
  bool returns_to_the_workers(bool needs_tracing);

 private:
  friend class Invariants;

  bool is_audited() const { return audited_at_ == membership_.copies_revision(); }
  bool may_repair() const;
  bool may_have_more(WorkerNumber worker) const;
  bool is_short_without(WorkerNumber worker) const;
  bool is_unseen_for(WorkerNumber worker) const;
  bool store_may_have_more() const;
  void note_change();

  LeaderContext& context_;
  const Membership& membership_;
  const RecordedJob& job_;
  TileReports reports_;
  uint64_t revision_ = 1;
  bool is_evicted_ = false;
  FilmLedger* film_ = nullptr;
  std::unique_ptr<StoredImage> stored_;
  std::vector<WorkerNumber> stand_ins_;

  TileReports::Findings findings_;
  uint64_t audited_at_ = 0;                 // Membership::copies_revision at the last audit.
  uint64_t sound_at_ = 0;                   // And at the last that found nothing to repair.
  bool audited_all_reports_ = false;        // If not, the tiles that it missed may not be lost.
  mutable std::optional<uint32_t> copies_;  // As last counted, by an audit or for a client.
  mutable uint64_t counted_at_ = 0;         // As `audited_at_`, for that count.
};

}  // namespace ferry
