#pragma once

#include <deque>
#include <set>

#include "scene/scene_index.h"
#include "worker/storage/blob_fetcher.h"

namespace ferry {

// Reconciles a worker's disk with the plan, which gives it some regions of each scene, with their
// assets, and each scene's index and images. It repeatedly fetches whatever is missing, so a first
// copy, a repair and a restart with an old or empty disk all run the same code.
class BlobSync {
 public:
  // Listing a scene's blobs needs its index, which may take a fifth of a small worker's memory. So
  // BlobSync uses the index that is loaded for tracing, or else borrows memory from the scenes.
  struct IndexMemory {
    std::function<std::shared_ptr<const SceneIndex>(const std::string& scene)> find;
    std::function<bool(uint64_t bytes)> borrow;
    std::function<void(uint64_t bytes)> give_back;
  };

  BlobSync(const WorkerContext& context, BlobFetcher& fetcher, IndexMemory index_memory,
           std::function<void(const std::string& scene)> on_change);

  void apply(const pb::ScenePlan& plan);
  void forget_scene(const std::string& scene) { scenes_.erase(scene); }

  pb::SceneReport report(const std::string& scene) const;
  // Returns every blob that the plan wants on this disk, or nothing while that is not yet known.
  std::optional<std::set<BlobId>> wanted() const;

 private:
  struct Blob {
    BlobId id;
    uint64_t bytes;
  };
  struct RegionBlobs {
    uint32_t region;
    std::vector<Blob> blobs;
  };
  struct Scene {
    std::vector<Blob> common;  // The blobs that every worker holds. The index is first.
    std::vector<uint32_t> planned;
    bool repair = false;
    bool listed = false;    // Whether `regions` is up to date with `planned`.
    Instant next_listing;   // After a failure, so that other scenes have their turn.
    bool was_read = false;  // Whether it has tried to read the index, even if in vain.
    std::vector<RegionBlobs> regions;
    pb::SceneReport report;
  };
  struct Fetch {
    pb::BlobRef blob;
    std::vector<Address> sources;
  };

  static std::vector<RegionBlobs> list_blobs(const SceneIndex& index,
                                             std::span<const uint32_t> regions);

  void review();
  void list_next_scene();
  void update_reports();
  std::vector<pb::BlobRef> lacking() const;
  void start_round();
  void fetch_next();

  const WorkerContext& context_;
  BlobFetcher& fetcher_;
  const IndexMemory index_memory_;
  std::function<void(const std::string&)> on_change_;
  std::map<std::string, Scene> scenes_;

  bool stale_ = false;  // Whether the reports may be out of date.
  uint64_t changes_seen_ = 0;
  bool listing_ = false;

  bool satisfied_ = false;  // Whether no blob was lacking at the last look.
  std::deque<Fetch> round_;
  int fetching_ = 0;  // The number of calls under way for this round.
  bool had_failure_ = false;
  Instant next_round_;
  Lifetime lifetime_;
};

}  // namespace ferry
