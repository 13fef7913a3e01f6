#pragma once

#include <mutex>
#include <optional>

#include "bake/bake_budget.h"
#include "bake/scene_sink.h"

// Reading the meshes that an importer has deferred.
namespace ferry {

using TakeMesh =
    std::function<void(Mesh, const Transform&, AssetKey prototype, const std::string& place)>;

// Gives `take` the source's meshes, perhaps on many threads. The importer may use `memory`.
void read_meshes(const MeshSource& source, uint64_t memory, const std::filesystem::path& scratch,
                 const TakeMesh& take);

// Calls `work(index, its_memory)` for files of the given sizes, the largest first, on as many
// threads as `memory` has room for, if each needs no more than `need`.
void for_each_file(std::span<const uint64_t> sizes, uint64_t memory,
                   const std::function<void(size_t index, uint64_t its_memory)>& work,
                   uint64_t need = 0);

// The translation with which the meshes of one file come. It is safe from many threads.
class FileTranslation {
 public:
  void note(Vec3d translation);
  Vec3d value() const { return value_.value_or(Vec3d{}); }

 private:
  std::mutex mutex_;
  std::optional<Vec3d> value_;
};

}  // namespace ferry
