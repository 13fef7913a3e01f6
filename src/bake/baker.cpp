#include "bake/baker.h"

#include "bake/world.h"
#include "base/error.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

// Code that had not yet run when the bake began, the threads' stacks, and the lists of batches.
constexpr uint64_t kUncountedMemory = 3 * kMegabyte;
constexpr uint64_t kLeastMemory = 36 * kMegabyte;
// What stays resident to the end for each material, region, and image or prototype.
constexpr uint64_t kRecordMemory = 600;

uint64_t unclaimed_memory(const BakeOptions& options) {
  return options.memory - min(options.memory, options.already_held + kUncountedMemory);
}

// An eighth is left for what the allocator wastes.
uint64_t working_memory(const BakeOptions& options) {
  if (options.memory < kLeastMemory) {
    throw BadInput("--memory is {}, and baking needs at least {}", format_size(options.memory),
                   format_size(kLeastMemory));
  }
  const uint64_t unclaimed = unclaimed_memory(options);
  return unclaimed - min(unclaimed, options.memory / 8);
}

// The index is built in memory, once the baker has given up its own.
void require_room_for_index(uint64_t regions, const ScenePart& whole, const BakeOptions& options) {
  constexpr uint64_t kPerRegion = 3200;
  constexpr uint64_t kPerCutInstance = 600;
  constexpr uint64_t kPerUseOfAsset = 20;
  uint64_t bytes = regions * kPerRegion + whole.cut_instances.size() * kPerCutInstance +
                   whole.lights.size() * 2 * sizeof(EmissiveTriangle);
  for (const RegionSummary& region : whole.regions) bytes += region.assets.size() * kPerUseOfAsset;
  MemoryBudget(options.memory, unclaimed_memory(options))
      .set_aside(bytes,
                 fmt::format("the index of about {} regions (see --region-size) and {} lights",
                             regions, whole.lights.size()));
}

}  // namespace

int affordable_threads(const BakeOptions& options) {
  constexpr uint64_t kPerThread = 2 * kMegabyte;
  return static_cast<int>(clamp<uint64_t>(working_memory(options) / kPerThread, 1,
                                          tbb::this_task_arena::max_concurrency()));
}

struct Baker::State {
  BakeOptions options;
  BlobSink& blobs;
  std::filesystem::path folder;

  MemoryBudget budget{options.memory, working_memory(options)};
  Scratch scratch{folder};
  MaterialTable materials;
  ImageBaker images;
  PrototypeSet prototypes{scratch};
  World world{scratch};
  std::mutex mutex;
  std::map<AssetKey, Asset> shot_images;

  // Moves the world into a cell in scene space, and fills in all that is learnt on the way.
  std::unique_ptr<SpilledCell> settle(SceneDescription& scene, uint64_t light_count);
};

Baker::Baker(const BakeOptions& options, BlobSink& blobs, std::filesystem::path scratch)
    : state_(new State{options, blobs, std::move(scratch)}) {
  limit_allocator_slack(options.memory);
}

Baker::~Baker() = default;

void Baker::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                     const std::string& place) {
  const PlacedMesh placed(mesh, transform, state_->materials, place);
  if (prototype == 0) {
    state_->world.add_mesh(placed);
  } else {
    state_->prototypes.add_mesh(prototype, placed, place);
  }
}

void Baker::add_instance(uint64_t id, AssetKey prototype, const Transform& to_world,
                         const std::string& place) {
  FERRY_ASSERT(id != 0 && prototype != 0);
  state_->world.add_instance(id, prototype, to_world, place);
}

void Baker::add_texture(ImageSource source) {
  state_->images.add(std::move(source), AssetKind::kTexture);
}

void Baker::add_mask(ImageSource source) {
  state_->images.add(std::move(source), AssetKind::kMask);
}

std::string Baker::add_shot_image(const TexelImage& image) {
  const Bytes blob = encode_image_blob(image);
  const BlobId id = state_->blobs.put(blob);
  const AssetKey key = id.low | 1;
  const std::lock_guard lock(state_->mutex);
  state_->shot_images[key] = {key, id, blob.size(), AssetKind::kShotImage};
  return blob_reference(id);
}

// The rest is for the piles' buffers, and for the tables of materials and prototypes.
uint64_t Baker::importer_memory() const { return working_memory(state_->options) * 2 / 3; }

std::filesystem::path Baker::scratch() const { return state_->folder; }

std::unique_ptr<SpilledCell> Baker::State::settle(SceneDescription& scene, uint64_t light_count) {
  const uint64_t table_size = min(light_count, kMaxTableLights);
  budget.set_aside(LightTable::memory(table_size), "the table of lights");
  LightTable lights(table_size);
  auto root = std::make_unique<SpilledCell>(scratch);
  scene.whole.counts +=
      world.settle_triangles(scene.origin, materials, images, budget, *root, lights);
  scene.whole.cut_instances =
      world.settle_instances(scene.origin, prototypes, budget, *root, lights);
  budget.set_aside(scene.whole.cut_instances.size() * sizeof(Instance), "the map's instances");
  scene.whole.lights = lights.take();
  return root;
}

SceneDescription Baker::finish() {
  State& state = *state_;
  MemoryBudget& budget = state.budget;
  for (const BakedMaterial& material : state.materials.all()) {
    state.images.require_images_of(material);
  }
  SceneDescription scene;
  ScenePart& whole = scene.whole;
  SceneCounts expected = state.world.seal();
  scene.origin = state.world.survey(state.prototypes, budget);
  whole.counts = state.prototypes.seal();
  expected += whole.counts;

  release_free_memory();
  const uint64_t records =
      state.materials.all().size() + state.images.size() + state.prototypes.size();
  budget.set_aside(records * kRecordMemory,
                   fmt::format("listing {} materials, images and prototypes", records));
  whole.assets = state.images.bake(state.blobs, budget);
  for (const auto& [key, asset] : state.shot_images) whole.assets.push_back(asset);

  const uint64_t bytes =
      expected.triangles * kTypicalTriangleBytes + expected.instances * kTypicalInstanceBytes;
  const uint64_t region_size =
      state.options.region_size != 0 ? state.options.region_size : default_region_size(bytes);
  BakeContext context{state.materials, state.blobs, region_size};
  const uint64_t light_memory =
      state.prototypes.choose_lights(state.materials, state.images, budget);
  SpilledCells cells = state.prototypes.bake(context, budget, whole.assets);
  cells.insert(cells.begin(), state.settle(scene, expected.emissive_triangles));
  state.prototypes.drop_lights();
  budget.give_back(light_memory);

  release_free_memory();
  const uint64_t regions = bytes / region_size * 3 / 2;  // They come out about two thirds full.
  require_room_for_index(regions, whole, state.options);
  budget.set_aside(regions * kRecordMemory, fmt::format("listing about {} regions", regions));
  whole.regions = bake_spilled(std::move(cells), context, state.scratch, budget);
  require_room_for_index(whole.regions.size(), whole, state.options);
  state.scratch.close();
  release_free_memory();
  return scene;
}

}  // namespace ferry
