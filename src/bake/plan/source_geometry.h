#pragma once

#include <oneapi/tbb/mutex.h>

#include <deque>

#include "bake/bake_options.h"
#include "bake/plan/readers.h"
#include "bake/scene_sink.h"
#include "bake/survey.h"

namespace ferry {

// A source's geometry as files that can each be read alone, as often as a plan needs. The root file
// has all that the importer does not defer, which includes every instance and emitter. Each other
// file has meshes of the set, of the action, or of one prototype. What has been read stays in
// memory for the next time, if it fits.
class SourceGeometry {
 public:
  static constexpr size_t kRoot = 0;

  struct File {
    MeshSource source;  // Of the root, only `place` and `pour`.
    // The stamps of all that the file gives, as in SummaryKey. They are zero for the root.
    uint64_t exact_stamp = 0;
    uint64_t common_stamp = 0;
    uint32_t share = 0;
  };
  // These are called from many threads.
  struct Visitor {
    std::function<void(const Mesh&, const Transform&, AssetKey, const std::string& place)> mesh;
    std::function<void(const UnplacedInstance&)> instance;
  };

  // Reads the root file into `survey`, with the images, and lists the other files.
  SourceGeometry(MeshSource root, std::filesystem::path scratch, const BakeOptions& options,
                 Readers& readers, Survey& survey, BlobSink& shot_images);

  const std::vector<File>& files() const { return files_; }
  // A hash of the root's meshes and instances, which depends neither on their order nor on how
  // meshes are divided into runs. A later reading that finds another throws BadInput.
  uint64_t hash_of_root() const { return hash_of_root_; }
  // How many files besides the root have had to be opened.
  size_t files_read() const;

  // From now on the root has these too.
  void add_to_root(std::vector<UnplacedInstance> instances) { added_ = std::move(instances); }

  // The visitor is good for one reading of its file, which is made if `read` is called.
  using Read = std::function<void(const Visitor&)>;
  // Calls `work(place, read)` for each of the files, in parallel, with its place in `files`.
  void for_each(std::span<const size_t> files,
                const std::function<void(size_t place, const Read& read)>& work);

 private:
  class Sink;
  struct KeptMesh {
    Mesh mesh;
    Transform transform;
    AssetKey prototype;
    std::string place;
  };
  struct Kept {
    tbb::mutex mutex;
    std::deque<KeptMesh> meshes;
    std::deque<UnplacedInstance> instances;
    uint64_t bytes = 0;
    bool was_read = false;
    bool is_dropped = false;  // There was no room for all of it.
  };

  bool is_kept(size_t file) const { return kept_[file].was_read && !kept_[file].is_dropped; }
  void read(size_t file, uint64_t importer_memory, const Visitor& visitor);
  void read_root_again(uint64_t importer_memory, const Visitor& visitor);
  // It drops all that the file has kept if there is no room, or if that would be over `most`.
  bool reserve(Kept& kept, uint64_t bytes, int64_t most);

  std::filesystem::path scratch_;
  BakeOptions options_;
  Readers& readers_;
  std::vector<File> files_;
  std::deque<Kept> kept_;  // For each file.
  std::vector<UnplacedInstance> added_;
  std::atomic<int64_t> room_;
  std::atomic<uint64_t> hash_of_root_ = 0;
};

}  // namespace ferry
