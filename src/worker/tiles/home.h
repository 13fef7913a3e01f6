#pragma once

#include "worker/flow/deferred_rays.h"
#include "worker/inbox/ray_inbox.h"
#include "worker/status/job_stats.h"
#include "worker/status/thread_meter.h"
#include "worker/tiles/attempt_shelf.h"
#include "worker/tiles/credit_window.h"
#include "worker/tiles/roll_call.h"
#include "worker/tiles/tile_scheduler.h"
#include "worker/tiles/work_stealer.h"

namespace ferry {

// Traces pieces, which come from this worker's TileScheduler or are stolen. A home starts a piece's
// paths, sums the light that comes back, and hands the piece over when all its credit is back.
//
// A CreditWindow limits the rays that a home has in flight.
// The home stores any of its rays that another worker has no room for, so congestion normally only
// delays them. If the home has no room either, it drops their attempt's unfinished pixels, and
// traces those later.
//
// A ray is never sent twice. If an attempt is silent, and a RollCall finds none of its rays, it
// takes a new ticket, so that late results are ignored, and traces its unfinished pixels again.
class Home {
 public:
  // `wake` asks for `feed` to be called soon.
  Home(const WorkerContext& context, JobStats& stats, JobLoader& loader, TileScheduler& scheduler,
       WorkStealer& stealer, RayInbox& inbox, std::function<void()> wake);

  // Drops the pieces that their keepers no longer want, and asks to be fed.
  void review();
  // Calls the roll if an attempt has been silent for long. Call it a few times a second.
  void check_deadlines();
  bool has_first_pass_work(JobId job) const { return scheduler_.next_pass(job) == 0; }
  // Starts paths until `paths` of them wait in the inbox, or the window is full. New pieces come
  // from the first job in `lineup` that has any. Rays in the inbox can be traced only here, while
  // any worker could steal a piece. So once a job and those before it have `paths` rays waiting, no
  // more of its pieces are taken, except for its first preview.
  void feed(size_t paths, std::span<const uint32_t> lineup);
  // Takes a run of results or returned rays, or a report of a loss.
  void receive(const Run& run);
  void note_turn(JobId job, size_t started, uint64_t casts, Duration time) {
    scheduler_.note_turn(job, started, casts, time);
  }
  // Tells a keeper which of its pieces this worker is still working on.
  pb::Response list_stolen(uint32_t keeper) const;
  // Resets the attempts' backoff, and restarts nothing. A death is reported like any other loss,
  // and `check_deadlines` then restarts the attempts that fall silent.
  void reset_backoff_after_a_loss();

  // Which limit keeps it from starting more paths, or kForRays if it has none to start.
  Wait cause_of_waiting() const;
  // Estimates the paths in flight, from the credit that is out.
  uint64_t paths_out() const;
  uint64_t deferred_bytes() const;
  // What is left of the memory that the inbox shares with the deferred rays.
  uint64_t free_ray_memory() const;
  // The numbers of the jobs that are small or nearly done. Each will end when its rays come back,
  // so any delay to them is a delay to an artist.
  std::span<const uint32_t> urgent_jobs() const { return urgent_jobs_; }
  bool is_urgent(uint32_t job) const { return std::ranges::count(urgent_jobs_, job) > 0; }
  bool has_deferred_urgent_rays() const;

 private:
  // A piece that this home is tracing, with its attempt and the attempt's present ticket.
  struct Task {
    Piece piece;
    Ticket ticket;
    Attempt attempt;
    Instant last_news;
    Instant not_before;
    uint32_t restarts = 0;
    uint32_t timeouts = 0;
    uint32_t impossibilities = 0;
    uint32_t deferred_runs = 0;
    uint64_t split_bytes = 0;  // As last counted.
  };
  using Tasks = std::map<uint32_t, Task>;  // By the number of the attempt.
  // One job's share of the home's credit, memory and tasks.
  struct Holding {
    uint64_t credit = 0;
    uint64_t credit_back = 0;  // With results, since the job began here.
    uint64_t sums_bytes = 0;
    uint64_t split_bytes = 0;
    uint64_t tasks = 0;
    uint64_t last_served = 0;  // The value of `pieces_taken_` at the job's last piece.
    std::map<uint32_t, DeferredRays> deferred;  // By pass.

    uint64_t deferred_bytes() const;
  };
  struct Candidates {
    std::span<const uint32_t> lineup;
    size_t unswamped = 0;  // The first this many jobs have less than a turn of rays waiting.
  };
  using RetryCounter = uint64_t JobCounters::*;

  bool is_wanted(const Piece& piece) const;
  std::optional<Piece> next_piece(const Candidates& candidates);
  std::optional<Piece> take_starved(const Candidates& candidates);
  bool has_room_for(uint32_t job, std::span<const uint32_t> lineup);
  // How many jobs share the pools. A lineup leaves out those that are stalled.
  size_t sharers_with(std::span<const uint32_t> lineup) const {
    return lineup.size() + inbox_.stalled_jobs();
  }
  bool owes_the_first_a_task(std::span<const uint32_t> lineup);
  uint64_t room_in_window(uint32_t job, size_t jobs);
  uint64_t most_credit_for(uint32_t job, uint64_t credit_back) const;
  Task* open_task(const Candidates& candidates);
  bool start_paths(Task& task, size_t jobs);

  Tasks::iterator find(const Ticket& ticket);
  void add_results_to(Tasks::iterator task, ByteView records);
  void retry_or_fail(Tasks::iterator task, std::string_view refusal);
  void defer(Tasks::iterator task, const Run& run);
  void release_deferred();
  void check_invariants() const;
  bool was_silent_at(const Task& task, Instant time) const;
  void restart_the_lost(const RollCall::Attempts& held, Instant called_at);
  void restart(Tasks::iterator task, RetryCounter cause, bool backs_off);
  void give_up(Tasks::iterator task);
  void trim_shelf();
  Attempt close(Tasks::iterator task);
  void recount_split_bytes(Task& task, bool is_open = true);
  void release_credit(uint32_t job, uint64_t credit);

  const WorkerContext& context_;
  JobStats& stats_;
  JobLoader& loader_;
  RayInbox& inbox_;
  std::function<void()> wake_;
  TileScheduler& scheduler_;
  WorkStealer& stealer_;
  CreditWindow window_;

  Tasks tasks_;
  AttemptShelf shelf_;                    // It has only the room that the tasks leave.
  std::set<uint32_t> startable_;          // The tasks that have paths to start.
  std::map<uint32_t, Holding> holdings_;  // By job number.
  RollCall roll_call_{context_};
  uint64_t pieces_taken_ = 0;
  uint64_t sums_bytes_ = 0;
  uint64_t split_bytes_ = 0;
  uint64_t credit_out_ = 0;
  uint32_t next_attempt_ = 0;
  uint32_t first_unsuspected_ = 0;  // Attempts below this number were out when a loss was reported.
  Instant last_worker_lost_;
  std::vector<uint32_t> urgent_jobs_;
  CoalescingTimer next_release_;
};

}  // namespace ferry
