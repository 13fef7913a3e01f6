#pragma once

#include <boost/container/small_vector.hpp>
#include <set>

#include "coordinator/film/patches.h"
#include "coordinator/film/steal_targets.h"
#include "coordinator/film/stored_image.h"
#include "coordinator/film/tile_allowance.h"
#include "coordinator/film/tile_moves.h"
#include "coordinator/membership/membership.h"

namespace ferry {

// The leader's view of one job's tiles: who keeps each, which states are on whose disks, and which
// count has been recorded. Only the recorded counts are in etcd. The rest is rebuilt from the
// workers' reports. Any leader may choose keepers afresh, since states with equal counts are equal.
class FilmLedger {
 public:
  // `recorded` is empty, or has a count for each tile.
  FilmLedger(const Membership& membership, const TileGrid& grid, uint32_t samples,
             std::vector<uint32_t> recorded);

  // The store is then a holder too. A tile that it has needs no keeper.
  void set_stored_image(const StoredImage* image) { stored_ = image; }
  bool is_stored(uint32_t tile) const { return stored_ != nullptr && stored_->has(tile); }
  // While the store is out of reach, the workers keep up whatever copies they have.
  bool is_left_to_the_store(uint32_t tile) const {
    return is_stored(tile) &&
           (!stored_->is_out_of_reach() || !is_final(recorded_[tile]) || holders(tile).empty());
  }
  // Returns an empty address unless the tile's pack is known.
  Address address_in_store(uint32_t tile) const {
    return is_stored(tile) ? stored_->address_of(tile) : Address();
  }

  // Each tile then has one keeper, and one copy is enough for `recordable`. That is for a film that
  // no promise covers.
  void keep_one_copy() { has_one_copy_ = true; }

  // The tiles of a job that is over give no copies up for the sake of any job's room. Returns true
  // if that changes what they are to have.
  bool set_over(bool is_over) {
    if (is_over == is_over_) return false;
    is_over_ = is_over;
    return membership_.spread() != membership_.spread_of_jobs();
  }

  // Replaces the worker's tile states with those in its new report.
  void hear(WorkerNumber worker, const pb::JobReport& report);
  // Returns true if the next `publish` may move some tile that it could not before.
  bool hear_of_yields(WorkerNumber worker, const pb::JobReport& report) {
    return moves_.hear(worker, report) && has_moving_tiles_;
  }
  // For a new leader: takes the keepers that the worker reports for tiles that have none yet.
  void adopt_keepers(WorkerNumber worker, const pb::JobReport& report);
  bool has_keepers_for_most() const;

  // Chooses the first keepers, so that each home gets a compact patch of the image. The other
  // keepers stay only if they are its neighbours, or each move would make another pair fatal.
  void deal();
  Patches& patches() { return patches_; }
  const Patches& patches() const { return patches_; }
  // Replaces keepers that cannot serve, preferring workers that already have the tile. Returns true
  // if any keeper changed. A job that is not traced gives its `state_bytes`: a state that there is
  // no room to copy then gets no new keeper. One that is traced gives its `allowance`.
  bool mend(bool wait_for_the_absent, uint64_t state_bytes = 0, TileAllowance allowance = {});
  // How many copies the tiles lack on staying workers, if a state of any count is taken for one.
  uint64_t count_missing_copies() const;
  // Whether the last `mend` left some tile short.
  bool lacks_keepers() const { return lacks_keepers_; }
  // Whether it left some with no keeper for the sake of blobs, which have since been handed over.
  bool has_its_turn() const {
    return yields_to_blobs_ && !membership_.are_blobs_being_handed_over();
  }
  // For a job that has ended. Where a tile has its copies, their holders become its keepers,
  // which calls off any repair. The next `publish` has any further copies deleted.
  // `stand_ins` is empty, or has for each tile the last worker that a repair was to copy it to.
  void settle_keepers(std::vector<WorkerNumber>& stand_ins);
  // The keepers that some unfinished tile waits for. Where a state has yet to be copied, that is
  // the keeper that lacks it, or else with `blames_sources` the worker that has it.
  std::set<WorkerNumber> laggards(bool blames_sources) const;
  // The slower workers that would do so little of what is left that the others would wait for them.
  std::set<WorkerNumber> too_slow_to_help() const;
  // From the next `mend` on, these workers keep unfinished tiles only if no other can. Returns true
  // if that is a change. Unless they `are_only_slow`, their open units are not waited for.
  bool shun(std::set<WorkerNumber> workers, bool are_only_slow = false);

  // Whether a tile with that count is final. Nothing else in the leader decides that.
  bool is_final(uint32_t count) const { return count == samples_; }
  const std::vector<uint32_t>& recorded() const { return recorded_; }
  // Returns each tile's highest count that is synced on enough workers, or else its recorded count.
  std::vector<uint32_t> recordable() const;
  // Two O(1) tests that save calls to `recordable`. While they are false, it cannot give every tile
  // its first sample, or its last.
  bool may_have_a_preview() const { return states_ >= tiles_.size() * copies_to_record(); }
  bool may_be_done() const {
    if (stored_ != nullptr) return stored_->is_whole();
    return final_states_ >= tiles_.size() * copies_to_record();
  }
  void set_recorded(std::vector<uint32_t> counts);
  // The first call notes the states that an earlier leader may have shown, and that are not
  // recorded. Each call forgets those that have since been recorded or lost.
  void review_arrears();
  bool has_arrears() const { return arrears_ ? !arrears_->empty() : is_started(); }
  // From now on, one copy of such a state is enough for `recordable`.
  void accept_lone_arrears() { accepts_lone_arrears_ = true; }

  // The workers that are up and have the tile's recorded state.
  std::vector<WorkerNumber> holders(uint32_t tile) const;
  std::vector<uint32_t> lost_tiles() const;
  // Counts the tiles that would lose samples or a copy if this worker left.
  size_t count_relying_on(WorkerNumber worker, bool may_have_any) const;
  // Counts the tiles whose recorded state it has, while no worker in service has as many samples.
  size_t count_last_copies_on(WorkerNumber worker) const;
  bool has_every_final_state() const;
  bool is_started() const { return states_ > 0; }
  double progress() const { return progress_; }
  double share_done(const std::vector<uint32_t>& counts) const;

  // Takes the snapshot from which `plan_for` answers, and stamps its changes with `revision`. If
  // `refined` is not null, a tile that is behind the same tile there starts from that state. Unless
  // the job `is_traced`, tiles whose keepers have nothing to fetch or delete are left out.
  void publish(const FilmLedger* refined, uint64_t revision, bool is_traced);
  // Whether the last `publish` left some tile with a first keeper that has yet to yield it.
  bool has_moving_tiles() const { return has_moving_tiles_; }
  // These two are as of the last `publish`. They count a sample as done once it is on any disk.
  uint64_t paths_left() const { return paths_left_; }
  uint64_t pixels_without_a_sample() const { return pixels_without_a_sample_; }
  // The revision at which the worker's part of the plan last changed, or zero if it never had one.
  uint64_t revision_for(WorkerNumber worker) const;
  // Adds to `plan` what has changed for the worker since that revision.
  void plan_for(WorkerNumber worker, uint64_t since, pb::JobPlan& plan) const;

 private:
  friend class Invariants;

  struct Copy {
    WorkerNumber worker = kNoWorker;
    uint32_t samples = 0;

    friend bool operator==(const Copy&, const Copy&) = default;
  };
  struct Tile {
    CopySet keepers;                                 // The first has it traced, once it has moved.
    bool has_spares = false;                         // Until the next `publish`.
    boost::container::small_vector<Copy, 4> copies;  // Usually two keepers, with two states each.
  };
  struct Duty {
    uint32_t tile;
    pb::TilePlan::Duty duty;
    WorkerNumber partner;
    uint32_t recorded;
    Copy best;
    bool inherited;
    bool is_spare;
    bool is_to_store;
    uint32_t pack;  // A hash of its entry in `inherited_packs_`, or zero.
    pb::TilePlan::Yield yield;

    friend bool operator==(const Duty&, const Duty&) = default;
  };
  // One worker's part of the plan.
  struct Assignment {
    // Takes new duties, and stamps those that have changed with the revision `now`.
    void replace(std::vector<Duty> next, uint64_t now);

    std::vector<Duty> duties;
    std::vector<uint64_t> changed_at;  // The revision of each duty.
    uint64_t listed_at = 0;  // When the list of tiles, or a tile's kind of duty, last changed.
    uint64_t revision = 0;   // When anything last changed.
    std::vector<WorkerNumber> victims;
  };

  Spread spread() const {
    if (has_one_copy_) return {1};
    return is_over_ ? membership_.spread() : membership_.spread_of_jobs();
  }
  uint32_t wanted_copies() const { return static_cast<uint32_t>(spread().copies); }
  uint32_t copies_to_record() const { return min(membership_.copies(), wanted_copies()); }
  // Returns the tile's highest state among the live workers that `accepts` allows.
  template <typename Accepts>
  Copy best_copy(const Tile& tile, Accepts accepts) const;
  uint32_t best_count(const Tile& tile) const;
  // Whether the tile has three keepers, and fewer workers have that state.
  bool lacks_a_third_copy(const Tile& tile, uint32_t samples) const;
  CopySet choose_keepers(uint32_t place, bool wait_for_the_absent) const;
  void promise_room(const Tile& tile);
  double excess_on(const Tile& tile, WorkerNumber worker) const;
  void take_allowance(const Tile& tile);
  // The recorded state, if only workers with notice have it.
  std::optional<Copy> last_copy(uint32_t tile) const;
  // The state that `worker` should fetch.
  Copy source_for(WorkerNumber worker, uint32_t tile) const;
  bool is_at_rest(uint32_t tile) const;
  // The keeper that is to put the tile's final state in the store, if any is.
  WorkerNumber storer_of(uint32_t tile) const;
  bool is_to_be_stored(uint32_t tile) const { return stored_ != nullptr && !is_stored(tile); }
  // Whether none of these could give the tile to a gateway, or to the store if that lacks it.
  bool is_stranded(uint32_t tile, const CopySet& keepers) const;

  // Returns the refined job's best state of the tile, if that is ahead of this job's own.
  Copy inheritance(const FilmLedger* refined, uint32_t tile) const;
  bool may_finish(const Tile& tile, WorkerNumber keeper) const;
  // Moves the tile to its chosen first keeper, or else returns what to ask of the present one.
  pb::TilePlan::Yield review_move(uint32_t index, bool is_traced);
  // `counts` has each tile's best count.
  std::vector<Backlog> backlogs(std::span<const uint32_t> counts) const;
  void count_what_is_left(std::span<const uint32_t> counts);

  const Membership& membership_;
  TileGrid grid_;
  uint32_t samples_;
  Patches patches_;
  std::vector<Tile> tiles_;
  TileMoves moves_;
  bool has_moving_tiles_ = false;
  bool is_over_ = false;
  bool has_one_copy_ = false;
  const StoredImage* stored_ = nullptr;
  std::map<uint32_t, Address> inherited_packs_;  // For the tiles that inherit from the store.
  std::set<WorkerNumber> shunned_;
  bool shuns_the_slow_ = false;
  uint64_t state_bytes_ = 0;
  TileAllowance allowance_;                        // During `mend`.
  DiskLedger::Promise room_{membership_.disks()};  // For the states that keepers have yet to fetch.
  bool lacks_keepers_ = false;
  bool yields_to_blobs_ = false;
  std::vector<uint32_t> recorded_;
  std::optional<std::vector<std::pair<uint32_t, uint32_t>>> arrears_;  // Tiles, and their counts.
  bool accepts_lone_arrears_ = false;
  double progress_ = 0;
  std::vector<std::vector<uint32_t>> reports_;  // By worker: the tiles that it has states of.
  size_t states_ = 0;
  size_t final_states_ = 0;
  std::vector<Assignment> assignments_;  // By worker.
  uint64_t paths_left_ = 0;
  uint64_t pixels_without_a_sample_ = 0;
};

}  // namespace ferry
