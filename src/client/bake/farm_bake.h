#pragma once

#include "bake/plan/bake_plan.h"
#include "client/bake/bake_round.h"
#include "client/bake/reader_group.h"
#include "client/uploads.h"

namespace ferry {

struct BakeProgress {
  std::string_view activity;
  double fraction = 0;
  uint64_t sent_bytes = 0;   // Of source.
  uint64_t baked_bytes = 0;  // Of blobs, not counting what had been baked before.
  size_t files = 0;          // These two are as in BakePlan.
  size_t files_read = 0;
};

// Has a farm's workers bake a source that this process reads, alone or as one of several readers.
// It holds none of the blobs but the index and the shots' images. What any bake has left on the
// farm is neither sent nor baked again, so this is also how one is resumed.
//
// Of several readers, the driver deals the tasks of each round and finishes the push. Every reader
// sends its share of the geometry, and has its share of the images baked.
class FarmBake {
 public:
  // Called from several threads, one at a time.
  using OnProgress = std::function<void(const BakeProgress&)>;

  // Plans the bake, on the threads of the calling TBB arena. It sends no chunks yet, and measures
  // `already_held` and `kept_source` itself.
  FarmBake(FarmClient& farm, ReaderGroup& readers, BakePlan::Source source, BakeOptions options,
           OnProgress on_progress);
  // For generated tasks, which need no source.
  FarmBake(FarmClient& farm, ReaderGroup& readers, std::unique_ptr<TaskPlan> plan,
           OnProgress on_progress);

  // Says why no worker can run one of the tasks, or returns an empty text if they all can be run.
  std::string obstacle() const;
  // Returns what the plan joins from the parts. It returns nothing if another reader has pushed the
  // scene, or if an image turns out to be an obstacle.
  std::optional<SceneDescription> bake();
  std::optional<pb::SceneInfo> pushed_by_another() const;
  // Returns once the scene is held. Any blob that has been lost meanwhile is baked again.
  pb::SceneInfo push(Bytes index, const Naming& naming, const OnUploadProgress& on_progress);
  // Tells the other readers, and lets the farm collect whatever no scene names. Without this, the
  // farm waits for the bake to be resumed.
  void finish(const pb::SceneInfo& scene);

  BakeProgress progress() const;

 private:
  struct Made {
    ScenePart part;
    uint32_t worker;
  };
  struct Kept final : BlobSink {
    BlobId put(ByteView blob) override;

    std::mutex mutex;
    std::vector<Bytes> blobs;
  };

  BakePlan::Source watched(BakePlan::Source source);
  uint64_t least_task_memory();
  pb::ApiResponse find_baked(pb::FindBakedRequest search);
  void check_room_for(std::span<const size_t> wanted);
  std::vector<size_t> unmade() const;
  void look_for_receipts();
  RoundOrders deal(std::span<const size_t> wanted) const;
  BakeRound::Context context_of(const RoundOrders& orders);
  void drive_round(const RoundOrders& orders);
  void follow();
  bool make_the_rest();
  void note_made(size_t task, const std::string& part, uint32_t worker);
  void show(const std::function<void(BakeProgress&)>& change);

  FarmClient& farm_;
  ReaderGroup& readers_;
  const OnProgress on_progress_;
  std::mutex mutex_;  // For the progress, and for what the handlers of rounds change.
  BakeProgress progress_;
  std::vector<pb::BakerInfo> bakers_;
  Kept own_;  // The shots' images, and then the index.
  uint64_t sending_memory_ = BakeRound::kLeastMemory;
  std::unique_ptr<TaskPlan> plan_;
  const BakePlan* source_plan_ = nullptr;  // The same, unless the tasks are generated.
  bool is_admitted_ = false;     // The farm has the index, and so keeps room for the scene.
  std::map<BlobId, Made> made_;  // By key.
  std::map<uint32_t, std::string> troubles_;  // Of the last round, by worker.
};

}  // namespace ferry
