#include "bake/plan/source_geometry.h"

#include "bake/mesh_files.h"
#include "bake/set.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

constexpr uint64_t kDeferredFileMemory = 3500;  // With its material, its loader and its summaries.

uint64_t bytes_held_by(const Mesh& mesh) {
  // Which covers its arrays for each vertex, and a material of its own.
  const uint64_t per_vertex = 40 + mesh.later_keys.size() * 2 * sizeof(Vec3f);
  constexpr uint64_t kPerMesh = 1024;
  return kPerMesh + mesh.positions.capacity() * per_vertex + allocated_bytes(mesh.triangles) +
         mesh.strands.bytes() + allocated_bytes(mesh.voxels.bricks);
}

uint64_t hash_of_primitives(const PlacedMesh& mesh, AssetKey prototype) {
  uint64_t sum = 0;
  mesh.for_each([&](const auto& primitive) {
    sum += hash_of(hash_of_shape(primitive), primitive.mesh, primitive.index,
                   mesh.material().fingerprint.low, prototype);
  });
  return sum;
}

uint64_t hash_of_instance(const UnplacedInstance& instance) {
  return hash_of(instance.id, instance.prototype, instance.object, instance.nest,
                 hash_bytes(bytes_of(std::span(&instance.to_world, 1))),
                 hash_bytes(bytes_of(std::span(&instance.change, 1))));
}

}  // namespace

// One reading of one file.
class SourceGeometry::Sink final : public SceneSink {
 public:
  // Only the first reading of the root has these, and takes note of images and other files.
  struct Listing {
    Survey& survey;
    BlobSink& shot_images;
    std::mutex mutex;
    std::vector<File> files;
  };

  Sink(SourceGeometry& geometry, Kept& kept, uint64_t memory, const Visitor& visitor,
       Listing* listing = nullptr)
      : geometry_(geometry), kept_(kept), memory_(memory), visitor_(visitor), listing_(listing) {}

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override {
    visitor_.mesh(mesh, transform, prototype, place);
    const std::lock_guard lock(kept_.mutex);
    if (reserve(bytes_held_by(mesh)))
      kept_.meshes.push_back({std::move(mesh), transform, prototype, place});
  }

  void add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                    const std::string& place, std::string_view object, AssetKey nest) override {
    UnplacedInstance::for_each(id, prototype, to_world, place, object, nest,
                               [&](const UnplacedInstance& instance) {
                                 if (listing_ != nullptr)
                                   listing_->survey.materials.note_object(object);
                                 visitor_.instance(instance);
                                 const std::lock_guard lock(kept_.mutex);
                                 if (reserve(sizeof(instance))) kept_.instances.push_back(instance);
                               });
  }

  // The light table is chosen from all emitters at once, so they stay with the root.
  bool defer(const MeshSource& source) override {
    const auto glows = [](const auto& one) { return !is_black(one->parameters.emission); };
    if (!source.stamp || std::ranges::any_of(source.materials, glows)) return false;
    if (listing_ == nullptr) return true;
    count_table(kDeferredFileMemory, source.place);
    MaterialTable alone;
    uint64_t rest = hash_bytes(bytes_of(std::span(&source.transform, 1)),
                               tree_key(source.prototype, source.is_animated));
    for (const std::shared_ptr<const Material>& material : source.materials)
      rest = hash_of(rest, alone.intern(*material, {}, source.place).material.fingerprint.low);
    const uint64_t common = geometry_.options_.common(source.stamp);
    const std::lock_guard lock(listing_->mutex);
    listing_->files.push_back({source, hash_of(source.stamp.exact, rest), hash_of(common, rest)});
    return true;
  }

  void add_texture(ImageSource source) override { add(std::move(source), AssetKind::kTexture); }
  void add_mask(ImageSource source) override { add(std::move(source), AssetKind::kMask); }
  std::string add_shot_image(const TexelImage& image) override {
    if (listing_ == nullptr) return blob_reference({});
    return listing_->survey.add_shot_image(image, listing_->shot_images);
  }
  void count_table(uint64_t bytes, const std::string& place) override {
    if (listing_ != nullptr) listing_->survey.count_table(bytes, place);
  }
  Readers* cache() const override {
    return geometry_.options_.lends_cache ? &geometry_.readers_ : nullptr;
  }
  uint64_t importer_memory() const override { return memory_; }
  std::filesystem::path scratch() const override { return geometry_.scratch_; }

 private:
  bool reserve(uint64_t bytes) {
    return geometry_.reserve(kept_, bytes,
                             listing_ != nullptr ? listing_->survey.spare_memory() : INT64_MAX);
  }

  void add(ImageSource source, AssetKind kind) {
    if (listing_ != nullptr) listing_->survey.images.add(std::move(source), kind);
  }

  SourceGeometry& geometry_;
  Kept& kept_;
  uint64_t memory_;
  const Visitor& visitor_;
  Listing* listing_;
};

SourceGeometry::SourceGeometry(MeshSource root, std::filesystem::path scratch,
                               const BakeOptions& options, Readers& readers, Survey& survey,
                               BlobSink& shot_images)
    : scratch_(std::move(scratch)),
      options_(options),
      readers_(readers),
      kept_(1),
      room_(static_cast<int64_t>(options.kept_source)) {
  const Visitor surveyor{
      [&](const Mesh& mesh, const Transform& transform, AssetKey key, const std::string& place) {
        const PlacedMesh placed(mesh, transform, survey.materials, place);
        survey.add_mesh(placed, key, place);
        hash_of_root_ += hash_of_primitives(placed, key);
      },
      [&](const UnplacedInstance& instance) {
        survey.add_instance(instance);
        hash_of_root_ += hash_of_instance(instance);
      }};
  Sink::Listing listing{survey, shot_images};
  Sink sink(*this, kept_[kRoot], options.importer_memory(), surveyor, &listing);
  root.pour(sink);
  kept_[kRoot].was_read = true;
  room_ -= max<int64_t>(0, static_cast<int64_t>(options.kept_source) - survey.spare_memory());

  std::ranges::sort(listing.files, {}, &File::common_stamp);
  std::vector<SharedFile> shared;
  for (const File& file : listing.files)
    shared.push_back({file.source.bytes, file.source.place, file.common_stamp});
  const std::vector<uint32_t> dealt = deal_files(shared, readers.count());
  files_.push_back({std::move(root)});
  for (size_t i = 0; i < dealt.size(); ++i)
    files_.emplace_back(std::move(listing.files[i])).share = dealt[i];
  kept_.resize(files_.size());
}

size_t SourceGeometry::files_read() const {
  return std::ranges::count_if(kept_, &Kept::was_read) - 1;
}

bool SourceGeometry::reserve(Kept& kept, uint64_t bytes, int64_t most) {
  if (kept.is_dropped) return false;
  kept.bytes += bytes;
  if ((room_ -= static_cast<int64_t>(bytes)) >= 0 && std::cmp_less_equal(kept.bytes, most))
    return true;
  kept.is_dropped = true;
  kept.meshes.clear();
  kept.instances.clear();
  room_ += static_cast<int64_t>(kept.bytes);
  return false;
}

void SourceGeometry::read(size_t file, uint64_t importer_memory, const Visitor& visitor) {
  if (file == kRoot) std::ranges::for_each(added_, visitor.instance);
  Kept& kept = kept_[file];
  if (!is_kept(file)) {
    if (file == kRoot) return read_root_again(importer_memory, visitor);
    Sink sink(*this, kept, importer_memory, visitor);
    files_[file].source.pour(sink);
    kept.was_read = true;
    return;
  }
  const size_t lanes = tbb::this_task_arena::max_concurrency();
  for_each_index(kept.meshes.size(), lanes, [&](size_t index) {
    const auto& [mesh, transform, prototype, place] = kept.meshes[index];
    visitor.mesh(mesh, transform, prototype, place);
  });
  constexpr size_t kRun = 4096;
  for_each_index(divide_up(kept.instances.size(), kRun), lanes, [&](size_t run) {
    for (size_t i = run * kRun; i < min((run + 1) * kRun, kept.instances.size()); ++i)
      visitor.instance(kept.instances[i]);
  });
}

// The root has no stamp, since it may be made of any number of files.
void SourceGeometry::read_root_again(uint64_t importer_memory, const Visitor& visitor) {
  std::atomic<uint64_t> hash = 0;
  const Visitor hasher{
      [&](const Mesh& mesh, const Transform& transform, AssetKey key, const std::string& place) {
        MaterialTable alone;
        hash += hash_of_primitives(PlacedMesh(mesh, transform, alone, place), key);
        visitor.mesh(mesh, transform, key, place);
      },
      [&](const UnplacedInstance& instance) {
        hash += hash_of_instance(instance);
        visitor.instance(instance);
      }};
  Sink sink(*this, kept_[kRoot], importer_memory, hasher);
  files_[kRoot].source.pour(sink);
  if (hash != hash_of_root_)
    throw BadInput("{}: changed while it was being read", files_[kRoot].source.place);
}

// The root is read alone, since its importer may take all the memory. Files that need more than a
// thread's share of it are read last, on fewer threads.
void SourceGeometry::for_each(std::span<const size_t> files,
                              const std::function<void(size_t, const Read&)>& work) {
  const uint64_t memory = options_.importer_memory();
  const auto work_on = [&](size_t place, uint64_t its_memory) {
    work(place, std::bind_front(&SourceGeometry::read, this, files[place], its_memory));
  };
  const uint64_t share = memory / tbb::this_task_arena::max_concurrency();
  struct Lot {
    std::vector<size_t> places;
    std::vector<uint64_t> sizes;
    uint64_t need = 0;
  };
  std::array<Lot, 2> lots;
  for (size_t place = 0; place < files.size(); ++place) {
    if (files[place] == kRoot) {
      work_on(place, memory);
      continue;
    }
    const MeshSource& source = files_[files[place]].source;
    if (!is_kept(files[place])) source.announce();
    Lot& lot = lots[source.memory > share ? 1 : 0];
    lot.places.push_back(place);
    lot.sizes.push_back(source.bytes);
    lot.need = max(lot.need, source.memory);
  }
  for (const Lot& lot : lots) {
    if (lot.places.empty()) continue;
    for_each_file(
        lot.sizes, memory, [&](size_t i, uint64_t own) { work_on(lot.places[i], own); }, lot.need);
  }
}

}  // namespace ferry
