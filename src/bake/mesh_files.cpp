#include "bake/mesh_files.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"

namespace ferry {
namespace {

// What an importer needs to read one mesh file.
constexpr uint64_t kFileMemory = 16 * kMegabyte;

class MeshSink final : public SceneSink {
 public:
  MeshSink(uint64_t memory, std::filesystem::path scratch, const TakeMesh& take)
      : memory_(memory), scratch_(std::move(scratch)), take_(take) {}

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override {
    take_(std::move(mesh), transform, prototype, place);
  }
  void add_instance(uint64_t, AssetKey, const Course&, const std::string&, std::string_view,
                    AssetKey) override {
    refuse();
  }
  void add_texture(ImageSource) override { refuse(); }
  void add_mask(ImageSource) override { refuse(); }
  std::string add_shot_image(const TexelImage&) override { refuse(); }
  uint64_t importer_memory() const override { return memory_; }
  std::filesystem::path scratch() const override { return scratch_; }

 private:
  [[noreturn]] static void refuse() { throw Failure("a MeshSource may give only meshes"); }

  uint64_t memory_;
  std::filesystem::path scratch_;
  const TakeMesh& take_;
};

}  // namespace

void read_meshes(const MeshSource& source, uint64_t memory, const std::filesystem::path& scratch,
                 const TakeMesh& take) {
  MeshSink sink(memory, scratch, take);
  source.pour(sink);
}

void FileTranslation::note(Vec3d translation) {
  const std::lock_guard lock(mutex_);
  if (value_.value_or(translation) != translation)
    throw Failure("a MeshSource must give all its meshes one transform");
  value_ = translation;
}

void for_each_file(std::span<const uint64_t> sizes, uint64_t memory,
                   const std::function<void(size_t, uint64_t)>& work, uint64_t need) {
  std::vector<size_t> order(sizes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return ~sizes[index]; });
  const size_t most_lanes = min<size_t>(sizes.size(), tbb::this_task_arena::max_concurrency());
  const size_t lanes = max<size_t>(1, min(memory / max(kFileMemory, need), most_lanes));
  for_each_index(order.size(), lanes, [&](size_t turn) { work(order[turn], memory / lanes); });
  release_free_memory();
}

}  // namespace ferry
