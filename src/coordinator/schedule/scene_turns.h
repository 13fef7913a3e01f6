#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace ferry {

// Time-slices scenes that do not fit in the workers' memory together, since they would keep
// evicting each other's regions. Each scene gets a turn that is long enough to pay for loading it,
// and for the work in hand that may be lost when it stops.
// Scenes that do fit together are all traced at once.
//
// A scene that has its turn is seated. It stays seated after the turn while it has the better
// claim, but yields to a scene that is overdue. Overdue scenes are seated in the order in which
// they came. So a scene waits for at most kPatience turns, plus one turn for each other scene.
//
// A small job would wait far longer than it works, so it waits for no turn. It is traced beside the
// seated scenes if the regions of all fit together once replicas have made way. Failing that,
// scenes with small jobs are let in as guests, one after another, for those jobs alone. A seated
// scene that does not fit beside the guest is paused, unless it has a small job with a better
// claim. It then runs undisturbed for as long as the round of guests took, so guests can double the
// waits above. Only a guest with the best claim of all may come back sooner, after a fifth of a
// turn.
//
// Keepers cannot shelve every open unit. So a scene is never stopped before it has recorded some
// progress, or has had kLongestTurn to do so.
class SceneTurns {
 public:
  static constexpr int kPatience = 3;
  static constexpr Duration kLeastTurn = 5s;
  static constexpr Duration kLongestTurn = 5min;
  // After this long a guest starts a job only if that has the best claim of all.
  static constexpr Duration kVisit = 500ms;

  // The memory that a scene takes on a worker, or that a worker has for scenes.
  struct Size {
    uint64_t bytes = 0;
    uint64_t index_bytes = 0;    // The part that cannot be evicted.
    uint64_t replica_bytes = 0;  // The part that is only for speed.

    bool fits(Size room) const { return bytes <= room.bytes && index_bytes <= room.index_bytes; }
    Size without_replicas() const { return {bytes - replica_bytes, index_bytes}; }
    Size operator+(Size more) const {
      return {bytes + more.bytes, index_bytes + more.index_bytes,
              replica_bytes + more.replica_bytes};
    }
  };
  struct Claim {
    uint32_t job = 0;
    std::string scene;
    std::string scene_name;
    Size size;
    bool is_small = false;
    bool is_tracing = false;
    bool has_progress = false;  // Whether it has recorded samples since it was last started.
  };

  // `claims` has every job that could be traced, best first. Returns the reason for each job that
  // must wait or stop.
  std::map<uint32_t, std::string> review(std::span<const Claim> claims, Size room, Instant now);

  static Duration turn_for(Size scene);

 private:
  struct Scene {
    std::string name;
    Size size;
    size_t rank = 0;                   // The rank of its best claim.
    std::optional<size_t> small_rank;  // The rank of its best claim for a small job.
    bool traces_small_job = false;

    bool is_seated = false;
    Instant since;       // When it was seated, or began to wait for a seat.
    Instant last_visit;  // When it was last let in as a guest.
    bool is_open = false;
    bool fits_without_replicas = false;  // Whether it is not open, and yet its small jobs may run.

    std::set<uint32_t> traced_jobs;
    Instant last_still;           // When none of its jobs was last being traced.
    bool has_progress = false;    // Whether it has recorded samples since then.
    Duration time_to_progress{};  // How long that took, the last time that it did.
    Duration lost_at_a_stop{};    // That time, as of its last stop.

    Duration turn() const;
    bool needs_a_visit() const { return small_rank && !is_open && !fits_without_replicas; }
  };

  void take_claims(std::span<const Claim> claims, Instant now);
  std::vector<Scene*> queue(Instant now);
  static bool is_overdue(const Scene& scene, Instant now);
  static bool may_stop(const Scene& scene, Instant now);
  bool seat(Scene& next, Size room, Instant now);
  void open_what_fits(Scene* guest, Size room);
  Scene* choose_guest(Instant now);
  bool may_visit(const Scene& guest, bool in_round, Instant now) const;
  bool admits(const Claim& claim, size_t rank, Instant now) const;
  std::string explain(const Claim& claim) const;

  std::map<std::string, Scene> scenes_;  // Those that have claims.
  std::string guest_;
  Instant last_review_;
  Instant round_start_;
  Instant round_end_;
};

}  // namespace ferry
