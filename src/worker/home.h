#pragma once

#include "worker/film_keeper.h"
#include "worker/ray_inbox.h"
#include "worker/stage.h"
#include "worker/window.h"

namespace ferry {

// Runs the units of a worker's own tiles: it starts their paths within its window, sums what comes
// back, and hands a unit to the keeper when all its credit is home. Rays are never sent twice. If
// any may have been lost the whole attempt is abandoned, its late results find no attempt to add
// to, and the unit starts afresh under a new ticket.
class Home {
 public:
  // `wake` asks for `feed` to be called soon.
  Home(WorkerContext& context, const Stage& stage, FilmKeeper& keeper, std::function<void()> wake);

  // Works out what is left to do, from the plan and the keeper's states.
  void review();
  // Starts paths until the inbox has `paths` of them waiting, or the window is full.
  void feed(RayInbox& inbox, size_t paths);
  // Any run but kRays.
  void receive(const Run& run);
  // Hands over each traced unit whose tile has reached the unit's first sample.
  void commit_traced();
  // A worker has gone, and any attempt may have had rays there.
  void abandon_all();

  bool is_live(const Ticket& ticket) const;

 private:
  // Units are started in this order.
  struct Unit {
    JobId job;
    uint32_t first;     // Sample.
    uint32_t position;  // Among this home's tiles.
    uint32_t tile;

    friend auto operator<=>(const Unit&, const Unit&) = default;
  };
  struct Attempt {
    Unit unit;
    Ticket ticket;
    uint32_t end = 0;  // Sample.
    uint32_t paths = 0;
    uint32_t credit_per_path = 0;
    std::shared_ptr<TileSums> sums;
    uint32_t retries = 0;
    uint32_t sheds = 0;
    uint32_t started = 0;
    uint64_t credit_out = 0;
    Instant last_news;
    bool committing = false;

    bool is_traced() const { return started == paths && credit_out == 0; }
  };
  struct Setback {
    uint32_t retries = 0;
    uint32_t sheds = 0;  // Those of the retries that were for lack of room.
    Instant not_before;
  };
  using Attempts = std::map<uint32_t, Attempt>;
  using TileKey = std::pair<JobId, uint32_t>;

  void plan_units(const StagedJob& job);
  Attempt* open_attempt();
  bool start_paths(Attempt& attempt, RayInbox& inbox);
  void add_results_to(Attempts::iterator attempt, ByteView records);
  void abandon(Attempts::iterator attempt, bool back_off);
  void check_deadlines();
  Window new_window() const;

  WorkerContext& context_;
  const Stage& stage_;
  FilmKeeper& keeper_;
  std::function<void()> wake_;
  std::set<Unit> next_units_;  // For each tile, the first that has no attempt.
  Attempts attempts_;
  std::map<TileKey, Setback> setbacks_;
  uint32_t next_attempt_ = 0;
  Window window_;
  uint64_t credit_out_ = 0;
  Lifetime lifetime_;
};

}  // namespace ferry
