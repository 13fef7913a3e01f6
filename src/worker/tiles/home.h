#pragma once

#include "worker/flow/window.h"
#include "worker/tiles/tile_scheduler.h"
#include "worker/tiles/work_stealer.h"
#include "worker/trace/ray_inbox.h"

namespace ferry {

// Traces pieces, its own keeper's or borrowed ones: it starts their paths within its window, sums
// what comes back, and hands a piece over when all its credit is home. Rays are never sent twice.
// If any may have been lost the whole attempt is abandoned, its late results find no attempt to add
// to, and the piece starts afresh under a new ticket.
class Home {
 public:
  // `wake` asks for `feed` to be called soon.
  Home(WorkerContext& context, const JobLoader& loader, FilmKeeper& keeper,
       std::function<void()> wake);

  TileScheduler& scheduler() { return scheduler_; }
  WorkStealer& borrower() { return borrower_; }

  // Drops the work that the plan or the keeper's states have made needless, and looks for more.
  void review();
  // Starts paths until the inbox has `paths` of them waiting, or the window is full. It takes its
  // pieces from the first job in `lineup` that has any. Rays that can be traced only here go before
  // pieces that anyone could borrow. So if that many wait, of a job and those before it, it takes
  // on no more of that job, except for the first preview, but does not sit on what it has taken.
  void feed(RayInbox& inbox, size_t paths, std::span<const uint32_t> lineup);
  // Any run but kRays.
  void receive(const Run& run);
  // A worker has gone, and any attempt may have had rays there.
  void abandon_all();

  bool is_live(const Ticket& ticket) const;
  // Roughly: it counts whole paths' worth of credit.
  uint64_t paths_out() const;
  // The window's, unless it has no paths of the first job to start while it waits for the others.
  Duration slack() const;

 private:
  struct Task {
    Piece piece;
    uint32_t retries = 0;
    uint32_t sheds = 0;  // Those of the retries that were for lack of room.
    Instant not_before;
  };
  struct Attempt {
    Task task;
    Ticket ticket;
    uint32_t samples = 0;
    uint32_t paths = 0;
    uint32_t credit_per_path = 0;
    TileSums sums;
    uint32_t started = 0;
    uint64_t rays = 0;
    uint64_t credit_out = 0;
    Instant last_news;
  };
  using Attempts = std::map<uint32_t, Attempt>;
  // What a job's attempts take of the pools.
  struct Holding {
    uint64_t credit = 0;
    uint64_t sums_bytes = 0;
    uint64_t attempts = 0;
    uint64_t last_served = 0;  // When it last had one, by the count of pieces taken.
  };
  struct Candidates {
    std::span<const uint32_t> lineup;
    size_t unswamped = 0;  // So many of the first jobs have less than a turn of rays waiting.
  };

  bool is_wanted(const Piece& piece) const;
  std::optional<Task> next_task(const Candidates& candidates);
  std::optional<Piece> next_piece(const Candidates& candidates);
  std::optional<Piece> take_starved(const Candidates& candidates);
  bool has_room_for(uint32_t job, size_t jobs);
  uint64_t room_in_window(uint32_t job, size_t jobs);
  Attempt* open_attempt(const Candidates& candidates);
  bool start_paths(Attempt& attempt, RayInbox& inbox, size_t jobs);
  void add_results_to(Attempts::iterator attempt, ByteView records);
  void abandon(Attempts::iterator attempt, bool back_off);
  void close(Attempts::iterator attempt);
  void check_deadlines();
  Window new_window() const;

  WorkerContext& context_;
  const JobLoader& loader_;
  std::function<void()> wake_;
  TileScheduler scheduler_;
  WorkStealer borrower_;
  Attempts attempts_;
  std::vector<Task> retries_;
  std::map<uint32_t, Holding> holdings_;  // By job number.
  uint64_t pieces_taken_ = 0;
  uint64_t sums_bytes_ = 0;
  uint32_t next_attempt_ = 0;
  Window window_;
  uint64_t credit_out_ = 0;
  bool is_out_of_paths_ = true;
  Lifetime lifetime_;
};

}  // namespace ferry
