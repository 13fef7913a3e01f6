#pragma once

#include <set>

#include "coordinator/blobs/blob_directory.h"
#include "coordinator/scenes/footprint.h"
#include "coordinator/scenes/heat_map.h"
#include "coordinator/scenes/hot_region_balancer.h"
#include "coordinator/scenes/region_copies.h"
#include "coordinator/scenes/store_check.h"
#include "coordinator/stored/store_search.h"
#include "protocol/server_table.h"

namespace ferry {

// The leader's view of one scene: where each region should be, where it really is, and so which
// worker serves it. A region is served only by a worker that is up and has reported all its blobs.
class HeldScene {
 public:
  static constexpr const char* kPrefix = "scenes/";
  static constexpr const char* kStandingPrefix = "standing/";
  static constexpr const char* kFilterPrefix = "filters/";

  HeldScene(LeaderContext& context, const Membership& membership, pb::SceneRecord record,
            uint64_t first_revision);
  // Throws BadInput if etcd's value is not a sound record for that key.
  static pb::SceneRecord parse_record(const std::string& key, const std::string& text);

  // A scene of another version of Ferry is never whole. The farm keeps only its index and images,
  // for the sake of its finished jobs.
  void set_unreadable();
  bool is_readable() const { return is_readable_; }
  void require_readable() const;  // Throws BadInput.

  void hear(WorkerNumber worker, const pb::SceneReport& report);
  void hear(WorkerNumber worker, const pb::Traffic& traffic);
  void forget_worker(WorkerNumber worker);
  // Chooses servers, replaces lost holders, gives new workers their share, and notices when the
  // scene is fully copied. Returns about how many regions it looked at.
  size_t review();
  // Only chooses servers. It also returns how many regions it looked at.
  size_t survey();
  // A worker reports only the regions that it is to hold. So this gives each lost region to any
  // other worker that has it, such as one that was forgotten. It returns how many it looked at.
  size_t find_lost_regions(const BlobDirectory& directory);
  // Gives the index and images to the workers that have room. Returns how many it looked at.
  size_t review_common_blobs(const BlobDirectory& directory);
  bool is_traced() const { return traced_; }
  // The scene on which its jobs are traced (hosts.h), and the plan's revision when that was chosen.
  HeldScene& host() const { return *host_; }
  uint64_t host_revision() const { return host_revision_; }
  void set_host(HeldScene& host);

  // Replaces holders that are down without the usual wait, because a client is here with the blobs.
  // Returns false if some region has nowhere to be copied to.
  bool replace_absent_holders() { return is_shelved() || copies_.replace_absent_holders(); }
  // Moves the scene to the state COPYING, from which `review` moves it on to HELD.
  void await_copies();
  void set_traced(bool traced);
  // Tells the workers which regions are hot, if that is due. A scene keeps its heat only while it
  // is traced, or `is_latest` to have been pushed or traced.
  void review_heat(bool is_farm_idle, bool is_latest);
  // Sets the view of the scene's first job in the lineup.
  void set_view(const std::string& view);
  // Until this is called the scene's blobs cannot be told from garbage, so only shots are
  // collected.
  void hold_blobs(const SceneIndex& index);
  // For a scene whose index cannot be had for now. It then holds only what its filter may have.
  void hold_by_filter();
  // Gives the scene the BlobFilter that etcd has for it.
  void set_recorded_filter(std::string filter) { recorded_filter_ = std::move(filter); }
  // Sets the artist whose share of the disks the scene counts against.
  void charge_to(std::string_view artist);
  void note_use();
  // Adds the standing to `writes`, if it differs from the one that the scene has.
  void set_standing(const pb::SceneStanding& standing, Election::Writes& writes);
  // Writes it though it has not changed, which outweighs any removal that etcd has forgotten.
  void restate_standing(Election::Writes& writes) const;
  pb::SceneStanding standing() const;
  // The caller must write it.
  Election::Writes record_to_save();

  // A job keeps its scene on the farm, from before it is recorded until it expires.
  void pin(uint32_t job) {
    pins_.insert(job);
    expects_a_job_ = false;
  }
  // Notes that it has been pushed for a job, which is yet to come.
  void expect_a_job() { expects_a_job_ = true; }
  void expect_no_job() { expects_a_job_ = false; }
  bool expects_a_job() const { return expects_a_job_; }
  void unpin(uint32_t job) { pins_.erase(job); }
  const std::set<uint32_t>& pins() const { return pins_; }
  bool is_pinned() const { return !pins_.empty(); }
  bool is_held_by_filter() const { return is_held_by_filter_; }
  bool knows_its_blobs() const { return footprint_.has_value() || !is_readable_; }
  // Whether its index alone would pass the worker's budget.
  bool is_too_large_for(WorkerNumber worker) const;
  // The largest fraction of any worker's scene memory that this scene needs.
  double fullness();
  // The same without replicas, as of the last `fullness`. It is empty until the index has been
  // read.
  std::optional<double> bare_fullness() const { return bare_fullness_; }
  // A warning if some worker cannot keep all its served regions in memory, as of the last
  // `fullness`.
  const std::string& shortage() const { return shortage_; }
  // By this leader's clock, and so no earlier than its election.
  Instant last_use() const { return last_use_; }
  // Unlike `last_use`, it may be before the election.
  Instant unused_since() const { return unused_since_; }
  // A report from before this revision is ignored: the worker may have deleted those blobs since.
  uint64_t first_revision() const { return first_revision_; }

  const pb::SceneRecord& record() const { return record_; }
  const std::string& id() const { return record_.index().id(); }
  const Placement& placement() const { return copies_.placement(); }
  const Holders& holders(uint32_t region) const { return copies_.placement()[region]; }
  // Returns the region's holders that are up and have all its blobs.
  Holders sound_holders(uint32_t region) const { return copies_.sound_holders(region); }
  // ---- On a farm with a store. These are in held_scene_store.cpp.

  // Has the store given what it lacks. Returns how many blobs it looked at.
  size_t review_store(const BlobDirectory& directory);
  // Whether the store has all of it, as far as is known.
  bool is_stored() const;
  // Whether the store has had all of it, and whatever that lacks now is on a worker.
  bool can_be_fetched() const {
    return is_readable_ && record_.is_stored() && store_check_.lost() == 0;
  }
  // Whether a push of it can be acknowledged.
  bool is_saved() const;
  StoreSearch& store_search() { return store_search_; }
  // Null until its index has been read.
  const std::shared_ptr<const BlobHolds::SceneBlobs>& known_blobs() const { return known_blobs_; }
  // Call it at each review of a job that is to be traced.
  void demand();
  bool is_in_demand() const { return is_in_demand_; }
  bool is_safe_in_the_store() const { return is_stored() && !context_.store.is_out_of_reach; }
  bool can_do_without_workers() const { return is_safe_in_the_store() && !is_in_demand_; }
  // How long it is since workers that are up had all of it, or may have had.
  Duration time_since_whole() const;
  // From now on, holders are to fetch only the pages that they need of the textures that the store
  // has.
  void spare_textures() { spares_textures_ = true; }
  // A shelved scene has no holders, and is in no plan.
  bool is_shelved() const { return record_.is_shelved(); }
  void shelve();
  // Gives every region new holders. It takes the scene off the shelf.
  void deal(const Placement& placement);
  // How many workers serve some region, or are to take one from the store.
  size_t count_first_holders() const;
  bool lacks_fetchers() const { return copies_.lacks_fetchers(); }
  // Why it cannot be taken off the shelf, for people.
  void set_holdup(std::string why) { holdup_ = std::move(why); }
  // What a job waits for while the scene is not whole, and lacks no blob.
  std::string describe_wait() const;

  // Whether every blob of the scene has a copy on a live worker.
  bool is_whole() const { return is_readable_ && lost_regions().empty() && common_copies_ > 0; }
  bool has_its_index() const { return common_copies_ > 0; }
  bool is_held() const {
    return record_.state() == pb::SceneRecord::HELD && (is_whole() || can_be_fetched());
  }
  // Whether every blob has all its copies, on workers that are up and staying.
  bool is_fully_copied() const;
  // Whether it has just ceased to be whole, and only for want of reports that are about to come.
  bool awaits_reports() const;
  // Whether the scene has not been whole for longer than workers take to report.
  bool is_missing_blobs() const;
  const std::vector<uint32_t>& lost_regions() const { return copies_.lost(); }
  // Counts the regions that would be short of copies if this worker left.
  size_t count_relying_on(WorkerNumber worker) const;
  size_t count_last_copies_on(WorkerNumber worker) const {
    const bool is_needed = is_repaired() && !is_shelved() && !is_safe_in_the_store();
    return is_needed ? copies_.count_last_copies_on(worker) : 0;
  }
  std::string describe_loss() const;
  pb::SceneInfo info() const;

  // Adds whatever has changed since that revision.
  void add_to_plan(WorkerNumber worker, uint64_t since, pb::Plan& plan) const;

 private:
  friend class Invariants;

  uint64_t replica_bytes(WorkerNumber worker) const;
  bool lacks_only_reports() const;
  // No plan has a scene copied that is still being uploaded.
  bool is_repaired() const { return record_.state() != pb::SceneRecord::UPLOADING; }
  void hold_unread_blobs();
  size_t review_copies();
  size_t review_shares();
  void review_demand();
  void review_textures();
  void review_assignees();
  void note_forgotten_holders();
  void publish_servers();
  void save();
  pb::ScenePlan plan_for(WorkerNumber worker) const;

  LeaderContext& context_;
  const Membership& membership_;
  pb::SceneRecord record_;
  pb::SceneStanding standing_;
  RegionCopies copies_;
  uint64_t saved_revision_ = 0;  // The placement's revision when it was last saved.
  bool awaits_saving_ = false;
  std::set<WorkerNumber> with_common_;

  ServerTableLog server_log_;
  ServerTableLog supplier_log_;
  uint64_t servers_revision_ = 0;
  HotRegionBalancer balancer_;
  uint64_t assignments_revision_ = 0;  // Zero until there is a plan.
  bool has_ready_assignee_ = false;
  HeatMap heat_;
  std::string view_;
  uint64_t heat_revision_ = 0;
  std::optional<Instant> heat_saved_at_;
  bool is_expected_ = false;
  uint32_t common_copies_ = 0;
  uint32_t staying_common_copies_ = 0;
  Instant last_reported_;  // When it last lacked no report.
  Instant last_whole_;
  uint64_t shared_at_revision_;  // The membership's revision when shares were last level.
  uint64_t sharers_;             // Their hash then.
  uint64_t steady_revision_ = 0;
  Instant next_sharing_;
  Instant next_search_;
  size_t searched_ = 0;  // How many of the lost regions the present search has looked for.
  bool traced_ = false;
  bool is_readable_ = true;
  HeldScene* host_ = this;
  uint64_t host_revision_ = 0;

  BlobHold blobs_;
  BlobHold unread_blobs_;
  std::shared_ptr<const BlobHolds::SceneBlobs> known_blobs_;
  std::string artist_;
  std::string recorded_filter_;  // It is dropped once the index has been read.
  bool is_held_by_filter_ = false;
  std::optional<Footprint> footprint_;
  std::optional<double> fullness_;
  std::optional<double> bare_fullness_;
  std::string shortage_;
  bool fullness_is_stale_ = false;
  Instant fullness_at_;
  StoreCheck store_check_;
  StoreSearch store_search_{context_};
  ClaimCheck claim_check_;
  bool spares_textures_ = false;
  bool pages_on_demand_ = false;  // This and the next are as in the workers' plans.
  std::vector<BlobId> whole_textures_;
  std::vector<uint64_t> sizes_without_textures_;  // Of the regions, until they apply.
  bool is_in_demand_ = false;
  Instant last_demand_;
  std::string holdup_;

  std::set<uint32_t> pins_;
  bool expects_a_job_ = false;
  Instant last_use_;
  Instant unused_since_;
  Instant last_save_;
  uint64_t first_revision_;

  uint64_t membership_revision_ = 0;
  uint64_t revision_;  // When the part of the plan that all workers get last changed.
  Lifetime lifetime_;
};

}  // namespace ferry
