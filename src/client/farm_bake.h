#pragma once

#include "bake/bake_plan.h"
#include "client/uploads.h"

namespace ferry {

struct BakeProgress {
  std::string_view activity;
  double fraction = 0;
  uint64_t sent_bytes = 0;   // Of source.
  uint64_t baked_bytes = 0;  // Of blobs, not counting what had been baked before.
};

// Gives each task of a kind to a worker, in runs of neighbours. `made` has the weight of those that
// each has baked already, and the rest are dealt so that all end up even by their memory. So a cell
// that was edited goes back to the worker that had it.
std::map<size_t, uint32_t> deal_tasks(std::span<const BakeTask> tasks,
                                      std::span<const size_t> wanted,
                                      std::span<const pb::BakerInfo> bakers,
                                      const std::map<uint32_t, uint64_t>& made);

// Has a farm's workers bake a source that this process reads. It holds none of the source and none
// of the blobs but the index and the shots' images. What any bake has left on the farm is neither
// sent nor baked again, so this is also how one is resumed.
class FarmBake {
 public:
  // Called from several threads, one at a time.
  using OnProgress = std::function<void(const BakeProgress&)>;

  // Reads the source, on the threads of the calling TBB arena. It sends nothing yet.
  FarmBake(FarmClient& farm, BakePlan::Source source, const BakeOptions& options,
           OnProgress on_progress);
  // For generated tasks, which need no source.
  FarmBake(FarmClient& farm, std::unique_ptr<TaskPlan> plan, OnProgress on_progress);

  // Why no worker can run one of the tasks; empty if they all can be run.
  std::string obstacle() const;
  // Returns what the plan joins from the parts.
  SceneDescription bake();
  // Returns once the scene is held. Any blob that has been lost meanwhile is baked again.
  pb::SceneInfo push(Bytes index, const std::string& name, const OnUploadProgress& on_progress);
  // Lets the farm collect whatever no scene names. Otherwise it waits for the bake to be resumed.
  void release();

  const BakeProgress& progress() const { return progress_; }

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
  std::map<size_t, uint32_t> deal(std::span<const size_t> wanted) const;
  void run_round(std::span<const size_t> wanted);
  void make_the_rest();
  void note_made(size_t task, const std::string& part, uint32_t worker);
  void show(const std::function<void(BakeProgress&)>& change);

  FarmClient& farm_;
  const uint64_t number_;
  const OnProgress on_progress_;
  std::mutex mutex_;  // For the progress.
  BakeProgress progress_;
  std::vector<pb::BakerInfo> bakers_;
  Kept own_;  // The shots' images, and then the index.
  const std::unique_ptr<TaskPlan> plan_;
  std::map<BlobId, Made> made_;               // By key.
  std::map<uint32_t, std::string> troubles_;  // Of the last round, by worker.
};

}  // namespace ferry
