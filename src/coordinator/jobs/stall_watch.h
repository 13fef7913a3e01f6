#pragma once

#include <set>

#include "coordinator/film/film_ledger.h"
#include "coordinator/jobs/job_accounts.h"

namespace ferry {

// Notices when a job that is being traced gets nowhere, whatever the cause, and says why.
//
// If a few workers seem to blame, their work goes to others until their trouble ends. If the job is
// in the way of other jobs, it rests for a while. The leader cannot tell a job that is stuck from
// one that is only slow, and both remedies throw away work in hand. So each waits twice as long the
// next time, and a slow job still finishes.
class StallWatch {
 public:
  static constexpr Duration kPatience = 30s;

  StallWatch(const Runtime& runtime, const Membership& membership)
      : runtime_(runtime), membership_(membership) {}

  void hear(WorkerNumber worker, const pb::JobReport& report);
  // Call it when the job starts or stops being traced.
  void reset();
  // A job is not expected to get on while others have the workers' time.
  void set_excused(bool is_excused) { is_excused_ = is_excused; }
  // Call it often while the job is traced. `effort` is all that it has had.
  void review(const FilmLedger& film, Effort effort);

  bool is_stalled() const { return idle_ >= kPatience; }
  bool has_trouble() const { return !troubles_.empty(); }
  // Whether its turns keep threads from other jobs for seconds at a time.
  bool is_costly() const;
  bool is_in_trouble() const { return is_stalled() || is_resting(); }
  // Empty unless the job is resting, or has not got on for some time, through anyone's fault.
  std::string reason() const;

  // The workers that should be sent none of the job's rays, with their troubles.
  std::map<WorkerNumber, std::string> hindered() const;
  // The workers that should keep none of its tiles.
  std::set<WorkerNumber> shunned() const;

  // Has the job rest if it is in the way, given that there are other jobs, and returns true if so.
  // `ahead` are those that are traced before it, by their numbers.
  bool make_way(const std::map<uint32_t, const StallWatch*>& ahead, bool others_lack_room);
  // Ends a rest that helps none of the jobs that now want the farm.
  void review_rest(std::span<const uint32_t> wanting);
  // Call it while the store fails, given that there are other jobs. Pieces that lack its texture
  // pages start again and again, and keep the room of other jobs' pieces. So their job rests.
  void make_way_in_an_outage();
  // Ends that rest once the store works, or a worker is back that may have the pages.
  void review_outage(bool does_store_fail);
  bool is_resting() const { return runtime_.now() < std::max(rests_until_, outage_.rests_until); }

 private:
  struct Trouble {
    std::string what;
    bool lacks_room = false;
    bool is_costly = false;
  };
  struct Relief {
    std::string trouble;
    Instant last_reported;
  };
  struct Outage {
    uint32_t rests = 0;
    Instant rests_until;
    std::vector<WorkerNumber> absent;  // When the last rest began.
  };

  bool starves(const StallWatch& other) const;
  bool are_few(size_t workers) const { return 2 * workers <= membership_.up().size(); }
  bool is_only_slow(const FilmLedger& film) const;
  void blame(const FilmLedger& film);
  bool relieve(WorkerNumber worker);
  void review_reliefs();
  std::string describe_troubles() const;

  const Runtime& runtime_;
  const Membership& membership_;
  std::map<WorkerNumber, Trouble> troubles_;
  bool is_excused_ = false;

  // These are since the job last started.
  Instant started_at_;
  Instant last_review_;
  Instant got_on_at_;  // Or when it started.
  Duration idle_{};    // Since then, less the time for which it was excused.
  Effort effort_;
  Instant came_home_at_;  // When it last got on or finished a piece, or else when it started.
  double thread_seconds_since_ = 0;
  bool has_retried_since_ = false;
  Instant cast_at_;  // When it last cast a ray.
  Effort effort_when_it_got_on_;
  double progress_ = 0;
  uint64_t fewest_paths_left_ = 0;
  uint64_t membership_revision_ = 0;
  std::map<WorkerNumber, Relief> relieved_;
  std::map<WorkerNumber, uint32_t> times_relieved_;
  std::set<WorkerNumber> laggards_;

  uint32_t times_blamed_ = 0;
  uint32_t fruitless_starts_ = 0;
  Instant rests_until_;
  Outage outage_;
  std::string why_it_rests_;
  std::set<uint32_t> rests_for_;  // The jobs that it starved, or none if it is in everyone's way.
};

}  // namespace ferry
