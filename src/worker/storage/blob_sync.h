#pragma once

#include <deque>

#include "worker/storage/blob_fetcher.h"
#include "worker/storage/region_listing.h"

namespace ferry {

// Reconciles a worker's disk with the plan, which gives it some regions of each scene, with their
// assets, and each scene's index and images. It repeatedly fetches whatever is missing, so a first
// copy, a repair and a restart with an old or empty disk all run the same code.
//
// It runs on the loop, and a disk may have a million blobs. So a region that is whole is looked at
// again only after the store has lost a blob, and each review has a budget.
class BlobSync {
 public:
  // Returns a scene's index if it is loaded for tracing, which saves reading it again.
  using FindIndex = std::function<std::shared_ptr<const SceneIndex>(const std::string& scene)>;

  BlobSync(const WorkerContext& context, BlobFetcher& fetcher, FindIndex find_index,
           std::function<void(const std::string& scene)> on_change);

  void apply(const pb::ScenePlan& plan);
  void forget_scene(const std::string& scene) { scenes_.erase(scene); }

  pb::SceneReport report(const std::string& scene) const;
  // Returns every blob that the plan wants on this disk, sorted, or nothing while that is not yet
  // known.
  std::optional<std::vector<BlobId>> wanted() const;
  // How many blobs it has looked for in the store. A test bounds it.
  uint64_t steps() const { return steps_; }

 private:
  using Blob = SizedBlob;
  struct Scene {
    bool can_do_without(const Blob& blob) const {
      return pages_on_demand && blob.is_texture &&
             !std::ranges::binary_search(whole_textures, blob.id);
    }

    std::vector<Blob> common;  // The blobs that every worker holds. The index is first.
    std::vector<uint32_t> planned;
    std::vector<uint32_t> urgent;  // Among those.
    bool repair = false;
    Instant came_at;
    bool pages_on_demand = false;
    std::vector<BlobId> whole_textures;  // Sorted.
    bool listed = false;                 // Whether `regions` is up to date with `planned`.
    Instant next_listing;                // After a failure, so that other scenes have their turn.
    bool was_read = false;               // Whether it has tried to read the index, even if in vain.
    std::vector<RegionBlobs> regions;
    std::vector<bool> is_whole;  // For each of those.
    bool is_stale = true;        // Whether the report may be out of date.
    bool is_in_doubt = false;    // Whether `is_whole` may be, too.
    pb::SceneReport report;
  };
  struct Fetch {
    pb::BlobRef blob;
    bool may_be_first = false;  // Whether to take it from the store, if no worker has it.
    std::vector<Address> sources;
  };

  void review();
  void list_next_scene();
  void notice_changes();
  void update_reports();
  void update_report(const std::string& id, Scene& scene);
  std::vector<Fetch> lacking(bool only_urgent);
  bool is_a_seed() const;
  void start_round();
  void fetch_next();

  const WorkerContext& context_;
  BlobFetcher& fetcher_;
  const FindIndex find_index_;
  std::function<void(const std::string&)> on_change_;
  std::map<std::string, Scene> scenes_;

  uint64_t changes_seen_ = 0;
  uint64_t losses_seen_ = 0;
  uint64_t steps_ = 0;
  // The scenes at which the last review, and the last look for lacking blobs, ran out of budget.
  std::string reported_to_;
  std::string searched_to_;
  bool listing_ = false;

  bool satisfied_ = false;  // Whether no blob was lacking at the last look.
  std::deque<Fetch> round_;
  int fetching_ = 0;  // The number of calls under way for this round.
  bool had_failure_ = false;

  Instant next_round_;
  Lifetime lifetime_;
};

}  // namespace ferry
