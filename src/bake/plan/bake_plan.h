#pragma once

#include "bake/cell_tree.h"
#include "bake/inventory.h"
#include "bake/plan/image_plan.h"
#include "bake/plan/source_geometry.h"
#include "bake/source_chunk.h"

namespace ferry {

// Divides a bake into tasks for other machines. Joined, their parts are exactly what the Baker
// gives, however many readers there are and whatever their cache holds. The Baker keeps the scene
// on disk, whereas a plan goes over the source four times: to survey it, to sample it, to hash each
// task, and to send the tasks that are wanted. A wide scene is surveyed twice. The first three
// passes need only a summary of each mesh file, so they skip the files that an earlier push or
// another reader has read. It works on the threads of the calling TBB arena. See
// journal/baking-on-the-farm.md and journal/many-readers.md.
class BakePlan final : public TaskPlan {
 public:
  enum class Step { kSurveying, kSampling, kSumming, kSending, kAnchoring };

  struct Source {
    std::string name;  // For messages.
    // Must give the same scene every time. If it does not, some step throws BadInput.
    std::function<void(SceneSink&)> pour;
    std::filesystem::path scratch;  // For the importer, and the meshes' hulls.
    // It is called from many threads. The fraction is of the step, and is zero while surveying.
    std::function<void(Step, double)> on_progress = [](Step, double) {};
    // A hash of all that the source has and that no sink is given. It is called after `pour`.
    std::function<uint64_t()> hash_of_shots = [] { return 0; };
  };

  // Cells are cut to fit `task_memory` if they can be.
  BakePlan(Source source, const BakeOptions& options, uint64_t task_memory, BlobSink& shot_images,
           Readers& readers);

  // These two count the images and meshes that have files of their own.
  size_t file_count() const { return geometry_.files().size() - 1 + images_.file_count(); }
  size_t files_read() const { return geometry_.files_read() + images_.files_read(); }

  const std::vector<BakeTask>& tasks() const override { return tasks_; }
  std::string source_name() const override { return source_.name; }
  std::string describe(size_t task) const override;
  std::optional<size_t> user_of(size_t image) const override;
  void send_geometry(uint32_t share, std::span<const size_t> wanted, const TakeChunk& take,
                     const TaskSent& sent) override;
  void send_images(uint32_t share, std::span<const size_t> wanted, const IsNeeded& is_needed,
                   const TakeChunk& take, const TaskSent& sent) override {
    images_.send(share, wanted, is_needed, take, sent);
  }
  void learn_of_images() override { images_.learn(); }
  // The result lacks only its shots.
  SceneDescription join(std::span<const ScenePart> parts) const override;

 private:
  // The set, the action (bake/set.h), or a prototype.
  struct Space {
    size_t first_task;
    std::optional<CellTree> tree;  // None for a whole prototype.
  };
  // The meshes of a file that are in one space. Only in a wide scene can a file have several.
  struct Portion {
    MeshSpace space;
    Box bounds;  // Of its items, if its space is cut.
  };
  // What the steps have found out about one file.
  struct FileFacts {
    std::vector<Vec3d> translations;       // Of its meshes, until the spaces are chosen.
    std::map<AssetKey, Portion> portions;  // By `tree_key`.
    uint64_t hash_of_spaces = 0;           // Of the one that each mesh is in.
    std::vector<AssetKey> images;
    std::vector<std::pair<size_t, uint64_t>> items_by_task;
  };
  using Summarize = std::function<Bytes(size_t file, const SourceGeometry::Read&)>;

  // `context(file)` is a hash of all that the file's summary depends on, apart from the file.
  SummaryStep step_over(Step step, std::span<const size_t> files,
                        const std::function<uint64_t(size_t file)>& context, Summarize make);
  std::vector<Bytes> summaries_of(Step step, std::span<const size_t> files,
                                  const std::function<uint64_t(size_t file)>& context,
                                  const Summarize& make) {
    return summarize(readers_, step_over(step, files, context, make));
  }
  // It calls `take(key, items)` with spans of one kind, which are in the space that has that key.
  // It shows the inventory, if there is one, all that is in the world.
  SourceGeometry::Visitor settling(Step step, auto take, Inventory* inventory = nullptr);
  void read_root(const SourceGeometry::Visitor& visitor);
  // Gives such a `take`, which calls `deal(task, item)` for each task that gets an item.
  auto dealing(auto deal) const;
  // Lists the files that have a portion whose key passes the test.
  std::vector<size_t> files_with(const std::function<bool(AssetKey, const Portion&)>& test) const;
  void require_unchanged(bool is_unchanged) const;

  void meet_readers();
  void survey_files();
  void find_portions();
  void survey_anchors();
  uint64_t ample_items(uint64_t task_memory) const;
  void divide(uint64_t task_memory, Inventory& inventory);
  void sample_files(std::map<AssetKey, RankSample>& samples, Inventory& inventory);
  void add_space(AssetKey key, std::optional<CellTree> tree);
  void sum_up(Inventory& inventory);
  void sum_up_files(std::vector<ItemDigest>& digests);
  void find_users_of_images();

  Source source_;
  BakeOptions options_;
  Readers& readers_;
  BakeBudget budget_;
  Survey survey_{options_.table_memory(), source_.scratch};
  std::vector<BakeTask> tasks_;
  SourceGeometry geometry_;
  ImagePlan images_;
  std::vector<FileFacts> facts_;
  std::map<AssetKey, Space> spaces_;
  std::vector<AssetKey> subjects_;    // Each task's space or image.
  std::map<AssetKey, size_t> users_;  // Of images.
  SceneDescription rest_;             // The part of the scene that comes from no task.
  std::atomic<uint64_t> seen_ = 0;    // Items, in this step.
};

}  // namespace ferry
