#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace ferry {

// Decides which scenes may be traced now. All may, if they fit in the workers' memory together.
// Otherwise they would evict each other's regions with every turn of rays, so they take turns, each
// long enough to pay for loading its scene.
//
// A scene keeps its seat past its turn while it has the better claim, but not against one that is
// overdue, and those that are overdue are seated in the order that they came. So no scene waits
// for a seat for more than kPatience turns, and one for each other scene. Guests can double that.
//
// A small job would wait far longer than it works. So the scenes that have one are guests, one
// after another, for their small jobs alone. A seated scene that does not fit beside the guest
// stands still meanwhile, and after such a round is left in peace for as long as the round took.
//
// To stop a job wastes its open units. So whatever the time, a scene is not stopped before it has
// something to show, or has had kLongestTurn for that.
class SceneTurns {
 public:
  static constexpr int kPatience = 3;
  static constexpr Duration kLeastTurn = 5s;
  static constexpr Duration kLongestTurn = 5min;
  // A guest starts no job after this long.
  static constexpr Duration kVisit = 500ms;

  // What a scene takes on a worker, or what a worker has for that.
  struct Size {
    uint64_t bytes = 0;
    uint64_t index_bytes = 0;  // The part that cannot be evicted.

    bool fits(Size room) const { return bytes <= room.bytes && index_bytes <= room.index_bytes; }
    Size operator+(Size more) const { return {bytes + more.bytes, index_bytes + more.index_bytes}; }
  };
  struct Claim {
    uint32_t job = 0;
    std::string scene;
    std::string scene_name;
    Size size;
    bool is_small = false;
    bool is_tracing = false;
    bool has_progress = false;  // Since it was last started.
  };

  // `claims` has every job that could be traced, the best first. Gives the reason for each that
  // may not be, even if it is now.
  std::map<uint32_t, std::string> review(std::span<const Claim> claims, Size room, Instant now);

  static Duration turn_for(Size scene);

 private:
  struct Scene {
    std::string name;
    Size size;
    size_t rank = 0;  // Of its best claim.
    bool has_small_job = false;
    bool traces_small_job = false;

    bool is_seated = false;
    Instant since;       // It was seated, or began to wait for that.
    Instant last_visit;  // As a guest.
    bool is_open = false;

    std::set<uint32_t> traced_jobs;
    Instant last_still;         // When none was.
    bool has_progress = false;  // Since then.
  };

  void take_claims(std::span<const Claim> claims, Instant now);
  std::vector<Scene*> queue(Instant now);
  static bool is_overdue(const Scene& scene, Instant now);
  static bool may_stop(const Scene& scene, Instant now);
  bool seat(Scene& next, Size room, Instant now);
  void open_what_fits(Scene* guest, Size room);
  Scene* choose_guest(Instant now);
  bool admits(const Claim& claim, Instant now) const;
  std::string explain(const Claim& claim) const;

  std::map<std::string, Scene> scenes_;  // Those that have claims.
  std::string guest_;
  Instant last_review_;
  Instant round_start_;
  Instant next_round_;
};

}  // namespace ferry
