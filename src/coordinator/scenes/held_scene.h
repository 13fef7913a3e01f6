#pragma once

#include <set>

#include "coordinator/scenes/footprint.h"
#include "coordinator/scenes/hot_region_balancer.h"
#include "coordinator/scenes/placement.h"

namespace ferry {

// The leader's view of one scene: where each region should be, where it really is, and so who takes
// its rays. A region is served only by a worker that is up and has reported every blob of it.
class HeldScene {
 public:
  static constexpr const char* kPrefix = "scenes/";

  HeldScene(LeaderContext& context, const Membership& membership, pb::SceneRecord record,
            uint64_t first_revision);

  void hear(WorkerNumber worker, const pb::SceneReport& report);
  void hear(WorkerNumber worker, const pb::Traffic& traffic) { relief_.hear(worker, traffic); }
  void forget_worker(WorkerNumber worker);
  // Chooses servers, replaces lost holders, gives newcomers their part, and notices when the scene
  // has become held.
  void review();

  // A client has the blobs at hand, so there is no reason to wait for holders that are down.
  void replace_absent_holders();
  // Moves to COPYING, from which `review` goes on to HELD.
  void await_copies();
  void set_name(const std::string& name);
  // Only the first is kept.
  void set_origin(const pb::HarborOrigin& origin);
  void set_traced(bool traced);
  // That of its first job in line.
  void set_view(const std::string& view) { relief_.set_view(view); }
  // Until this, its blobs cannot be told from garbage, so none is collected.
  void hold_blobs(const SceneIndex& index);
  void note_use();
  void set_removed(bool removed);

  // A job keeps its scene on the farm, from before it is recorded until it expires.
  void pin(uint32_t job) { pins_.insert(job); }
  void unpin(uint32_t job) { pins_.erase(job); }
  bool is_pinned() const { return !pins_.empty(); }
  bool knows_its_blobs() const { return footprint_.has_value(); }
  // How much of its memory for scenes this one can take, on the worker where that is most.
  double fullness() const;
  // Empty unless some worker cannot keep all the regions that it serves in memory.
  std::string describe_shortage() const;
  // By this leader's clock, and so no earlier than its election.
  Instant last_use() const { return last_use_; }
  // A worker with an older plan may be reporting blobs that it has deleted since.
  uint64_t first_revision() const { return first_revision_; }

  const pb::SceneRecord& record() const { return record_; }
  const Holders& holders(uint32_t region) const { return placement_[region]; }
  // Those of them that are up, and have all of it.
  Holders sound_holders(uint32_t region) const;
  // Every blob has a copy that is up.
  bool is_whole() const { return lost_.empty() && common_copies_ > 0; }
  bool has_its_index() const { return common_copies_ > 0; }
  bool is_held() const { return record_.state() == pb::SceneRecord::HELD && is_whole(); }
  // Not whole, and for longer than workers take to report.
  bool is_missing_blobs() const;
  const std::vector<uint32_t>& lost_regions() const { return lost_; }
  // The regions that would be short of copies without a worker that is leaving.
  size_t count_relying_on(WorkerNumber worker) const;
  std::string describe_loss() const;
  pb::SceneInfo info() const;

  // Adds whatever has changed since that revision.
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  struct MemoryUse {
    double fullness = 0;
    size_t short_workers = 0;
    // Of the one that is shortest.
    WorkerNumber worker = kNoWorker;
    uint64_t needed = 0;
    uint64_t room = 0;
  };

  const MemoryUse& memory_use() const;
  bool is_whole_on(WorkerNumber worker, uint32_t region) const;
  void mend(bool wait_for_the_absent);
  uint64_t replica_bytes(WorkerNumber worker) const;
  void review_copies();
  void review_shares();
  void publish_placement();
  void survey();
  void save();
  pb::ScenePlan plan_for(WorkerNumber worker) const;

  LeaderContext& context_;
  const Membership& membership_;
  pb::SceneRecord record_;
  Placement placement_;
  std::map<WorkerNumber, std::vector<uint32_t>> whole_;  // Sorted.
  std::set<WorkerNumber> with_common_;

  std::vector<WorkerNumber> servers_;
  HotRegionBalancer relief_;
  uint64_t relief_revision_ = 0;  // Zero until there is a plan.
  bool relief_is_in_force_ = false;
  std::vector<uint32_t> lost_;
  uint32_t short_of_copies_ = 0;
  uint32_t common_copies_ = 0;
  Instant last_whole_;
  uint64_t shared_at_revision_;  // Of the membership, when every worker last had its part.
  uint64_t steady_revision_ = 0;
  Instant next_sharing_;
  bool traced_ = false;

  BlobHold blobs_;
  std::optional<Footprint> footprint_;
  mutable std::optional<MemoryUse> memory_use_;  // For these servers.
  std::set<uint32_t> pins_;
  Instant last_use_;
  Instant last_save_;
  const uint64_t first_revision_;

  bool stale_ = true;
  uint64_t membership_revision_ = 0;
  Instant last_survey_;
  uint64_t revision_;
};

}  // namespace ferry
