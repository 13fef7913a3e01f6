#include "bake/baker.h"

#include "bake/emitters.h"
#include "bake/inventory.h"
#include "bake/mesh_files.h"
#include "bake/spilled_partition.h"
#include "base/error.h"

namespace ferry {
namespace {

// A prototype of many small meshes gets a write buffer, but only so many can.
constexpr uint64_t kManyMeshes = 256;
constexpr size_t kMostBuffered = 32;
// What a deferred file keeps in memory, and the share of the memory that all of them may.
constexpr uint64_t kDeferredFileMemory = 2 * kKilobyte;
constexpr uint64_t kDeferredOneIn = 32;
// The least that a triangle takes while it is sorted on disk, and what its normals and its texture
// coordinates add.
constexpr uint64_t kLeastSpilledBytes = 20;
constexpr uint64_t kLeastNormalBytes = 4;
constexpr uint64_t kLeastUvBytes = 8;

// A primitive whose space is not yet known, with what decides that.
template <typename T>
struct Waiting {
  typename T::Unrounded primitive;
  AssetKey prototype;
  Vec3d translation;
};
template <typename T>
using WaitingPile = Pile<Waiting<T>>;
template <typename T>
using WaitingWriter = PileWriter<Waiting<T>>;
using WaitingPiles = LoosePrimitives::Each<WaitingPile>;
using WaitingWriters = LoosePrimitives::Each<WaitingWriter>;

WaitingPiles piles_on(Scratch& scratch) {
  return {std::in_place, [&]<typename>() -> Scratch& { return scratch; }};
}

WaitingWriters writers_to(WaitingPiles& piles) {
  return {std::in_place, [&]<typename T>() -> WaitingPile<T>& { return piles.of<T>(); }};
}

void settle_into(SpilledCell& cell, std::span<const UnplacedInstance> instances, auto is_wanted,
                 const Survey& survey, auto show) {
  ItemKinds::Each<PileWriter> writers(std::in_place,
                                      [&]<typename T>() -> Pile<T>& { return cell.piles.of<T>(); });
  for (const UnplacedInstance& unplaced : instances) {
    if (!is_wanted(unplaced)) continue;
    survey.settle(unplaced, [&]<typename T>(const T& instance) {
      show(instance);
      writers.of<T>().add(instance);
    });
  }
  writers.for_each([](auto& writer) { writer.flush(); });
}

}  // namespace

// The scene waits on disk while it is surveyed. The world's primitives do so in double precision,
// until the origin is known, unless they have files of their own, which are simply read again.
struct Baker::State {
  // What one thread is adding to the world.
  struct Intake {
    WaitingWriters set;
    WaitingWriters action;
    WaitingWriters outliers;
    PileWriter<UnplacedInstance> instances;
  };
  struct SpilledPrototype {
    std::unique_ptr<SpilledCell> cell;
    uint64_t meshes = 0;
  };

  SpilledCell& cell_for_mesh_of(AssetKey prototype);
  // Leaves each file with the translation that its meshes came with.
  void read_deferred(std::span<MeshSource> files, const TakeMesh& take);
  void survey_deferred();
  // These two give to their prototypes the primitives that turn out to have one.
  template <typename T>
  void deal_to_prototypes(WaitingPile<T>& pile, Scan mode);
  void anchor_deferred();
  void seal();
  void require_disk() const;
  std::unique_ptr<SpilledCell> cell_of_nest(AssetKey key);
  // Stores the whole prototypes, adding them to `assets`, and returns the cells of the others.
  SpilledCells bake_prototypes(BakeContext& context, std::vector<Asset>& assets);
  void settle_primitives(WaitingPiles& piles, auto take);
  // Moves the set and the action (set.h) into a cell each, in scene space.
  SpilledCells settle(Inventory& inventory);

  BakeOptions options;
  BlobSink& blobs;
  std::filesystem::path folder;

  BakeBudget budget{options.memory, options.working_memory()};
  Scratch scratch{folder};
  Survey survey{options.table_memory(), folder};
  WaitingPiles set = piles_on(scratch);
  WaitingPiles action = piles_on(scratch);
  WaitingPiles outliers = piles_on(scratch);  // Of prototypes.
  Pile<UnplacedInstance> instances{scratch};
  tbb::enumerable_thread_specific<Intake> intakes{[this] {
    return Intake{writers_to(set), writers_to(action), writers_to(outliers), PileWriter(instances)};
  }};
  tbb::mutex mutex;
  std::map<AssetKey, SpilledPrototype> prototypes;
  size_t buffered = 0;
  std::vector<MeshSource> deferred;
  std::atomic<uint64_t> deferred_bytes = 0;  // About what they will take on disk.
};

Baker::Baker(const BakeOptions& options, BlobSink& blobs, std::filesystem::path scratch)
    : state_(new State{options, blobs, std::move(scratch)}) {
  limit_allocator_slack(options.memory);
}

Baker::~Baker() = default;

SpilledCell& Baker::State::cell_for_mesh_of(AssetKey prototype) {
  const std::lock_guard lock(mutex);
  auto& [cell, meshes] = prototypes[prototype];
  if (!cell) {
    cell = std::make_unique<SpilledCell>(scratch);
    cell->prototype = prototype;
  }
  if (++meshes == kManyMeshes && buffered++ < kMostBuffered) cell->start_buffering();
  return *cell;
}

void Baker::add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                     const std::string& place) {
  const PlacedMesh placed(mesh, transform, state_->survey.materials, place);
  state_->survey.add_mesh(placed, prototype, place);
  if (prototype != 0 && !is_outlying(transform.translation)) {
    SpilledCell& cell = state_->cell_for_mesh_of(prototype);
    return placed.settle({}, [&](auto batch) { cell.append(batch); });
  }
  State::Intake& intake = state_->intakes.local();
  WaitingWriters& of_world = mesh.is_animated ? intake.action : intake.set;
  WaitingWriters& writers = prototype == 0 ? of_world : intake.outliers;
  placed.for_each([&](const auto& primitive) {
    writers.of<decltype(rounded(primitive, {}))>().add(
        {primitive, prototype, transform.translation});
  });
}

bool Baker::defer(const MeshSource& source) {
  const std::lock_guard lock(state_->mutex);
  const uint64_t most = state_->options.working_memory() / kDeferredOneIn / kDeferredFileMemory;
  if (source.prototype != 0 || state_->deferred.size() >= most) return false;
  state_->deferred.push_back(source);
  return true;
}

void Baker::add_instance(uint64_t id, AssetKey prototype, const Course& to_world,
                         const std::string& place, std::string_view object, AssetKey nest) {
  UnplacedInstance::for_each(id, prototype, to_world, place, object, nest,
                             [&](const UnplacedInstance& instance) {
                               state_->survey.materials.note_object(object);
                               state_->survey.add_instance(instance);
                               if (nest == 0) state_->intakes.local().instances.add(instance);
                             });
}

void Baker::add_texture(ImageSource source) {
  state_->survey.images.add(std::move(source), AssetKind::kTexture);
}

void Baker::add_mask(ImageSource source) {
  state_->survey.images.add(std::move(source), AssetKind::kMask);
}

std::string Baker::add_shot_image(const TexelImage& image) {
  return state_->survey.add_shot_image(image, state_->blobs);
}

void Baker::count_table(uint64_t bytes, const std::string& place) {
  state_->survey.count_table(bytes, place);
}

uint64_t Baker::importer_memory() const { return state_->options.importer_memory(); }

std::filesystem::path Baker::scratch() const { return state_->folder; }

void Baker::State::read_deferred(std::span<MeshSource> files, const TakeMesh& take) {
  std::vector<uint64_t> sizes;
  for (const MeshSource& source : files) sizes.push_back(source.bytes);
  const uint64_t memory = min(options.importer_memory(), budget.available());
  for_each_file(sizes, memory, [&](size_t index, uint64_t its_memory) {
    FileTranslation translation;
    read_meshes(files[index], its_memory, folder,
                [&](Mesh mesh, const Transform& to_world, AssetKey key, const std::string& place) {
                  translation.note(to_world.translation);
                  take(std::move(mesh), to_world, key, place);
                });
    files[index].transform.translation = translation.value();
  });
}

void Baker::State::survey_deferred() {
  read_deferred(deferred, [&](const Mesh& mesh, const Transform& to_world, AssetKey,
                              const std::string& place) {
    const PlacedMesh placed(mesh, to_world, survey.materials, place);
    survey.add_mesh(placed, 0, place);
    const bool has_uvs = !mesh.uvs.empty() && !placed.material().bindings.empty();
    deferred_bytes += placed.size() * (kLeastSpilledBytes + (has_uvs ? kLeastUvBytes : 0) +
                                       (mesh.normals.empty() ? 0 : kLeastNormalBytes));
  });
}

// The disk is fullest when the textures are written and the triangles are being sorted.
void Baker::State::require_disk() const {
  const uint64_t needed = deferred_bytes + survey.images.least_baked_bytes();
  std::error_code unknown;
  const uint64_t free = std::filesystem::space(folder, unknown).available;
  if (unknown || needed <= free) return;
  throw Failure("{}: the disk is too small: baking needs {} more of it, and {} is free",
                folder.parent_path().parent_path().string(), format_size(needed),
                format_size(free));
}

template <typename T>
void Baker::State::deal_to_prototypes(WaitingPile<T>& pile, Scan mode) {
  scan(pile, mode, budget, [&](std::span<const Waiting<T>> batch) {
    struct Share {
      MeshSpace space;
      AnchoredTally tally;
      std::vector<T> primitives;
    };
    std::map<AssetKey, Share> shares;
    for (const auto& [primitive, prototype, translation] : batch) {
      const MeshSpace space = survey.space_of(prototype, translation);
      if (space.key == 0) continue;
      Share& share = shares.try_emplace(space.key, Share{space}).first->second;
      share.tally.add(outline_of(primitive), emits(survey.materials[primitive.material]), space);
      share.primitives.push_back(rounded(primitive, space.origin));
      share.primitives.back().material = survey.materials.about(space.origin, primitive.material);
      if (is_collapsed(share.primitives.back())) share.primitives.pop_back();
    }
    for (auto& [key, share] : shares) {
      if (share.space.is_anchored) survey.add_anchored(share.space, share.tally, "a far place");
      cell_for_mesh_of(key).template append<T>(share.primitives);
    }
  });
}

void Baker::State::anchor_deferred() {
  const auto far = std::partition(deferred.begin(), deferred.end(), [&](const MeshSource& source) {
    return !survey.space_of(0, source.transform.translation).is_anchored;
  });
  read_deferred({far, deferred.end()}, [&](const Mesh& mesh, const Transform& to_world, AssetKey,
                                           const std::string& place) {
    const PlacedMesh placed(mesh, to_world, survey.materials, place);
    const MeshSpace space = survey.space_of(0, to_world.translation);
    AnchoredTally tally;
    tally.add(placed, space);
    survey.add_anchored(space, tally, place);
    SpilledCell& cell = cell_for_mesh_of(space.key);
    placed.settle(space.origin, [&](auto batch) { cell.append(batch); });
  });
  deferred.erase(far, deferred.end());
}

void Baker::State::seal() {
  for (Intake& intake : intakes) {
    for (WaitingWriters* writers : {&intake.set, &intake.action, &intake.outliers})
      writers->for_each([](auto& writer) { writer.flush(); });
    intake.instances.flush();
  }
  intakes.clear();
  for (WaitingPiles* piles : {&set, &action, &outliers})
    piles->for_each([](auto& pile) { pile.seal(); });
  survey_deferred();
  survey.choose_spaces();
  require_disk();
  outliers.for_each([&](auto& pile) { deal_to_prototypes(pile, Scan::kConsume); });
  if (survey.grid().is_wide()) {
    for (WaitingPiles* piles : {&set, &action})
      piles->for_each([&](auto& pile) { deal_to_prototypes(pile, Scan::kKeep); });
    anchor_deferred();
    instances.append(survey.anchor_instances());
  }
  instances.seal();
  for (const auto& [key, prototype] : prototypes) prototype.cell->seal();
  survey.seal(options.region_size, budget);
}

std::unique_ptr<SpilledCell> Baker::State::cell_of_nest(AssetKey key) {
  auto cell = std::make_unique<SpilledCell>(scratch);
  cell->prototype = key;
  survey.nests().for_each_run(key, [&](std::span<const UnplacedInstance> run) {
    settle_into(
        *cell, run, [](const auto&) { return true; }, survey, [](const auto&) {});
  });
  cell->seal();
  return cell;
}

SpilledCells Baker::State::bake_prototypes(BakeContext& context, std::vector<Asset>& assets) {
  SpilledCells cut;
  std::vector<std::pair<AssetKey, Survey::Prototype*>> whole;
  for (auto& [key, prototype] : survey.prototypes()) {
    context.prototypes[key] = &prototype.baked;
    if (prototype.members > 0) {
      cut.push_back(cell_of_nest(key));
    } else if (prototype.baked.is_cut) {
      cut.push_back(std::move(prototypes.at(key).cell));
    } else {
      whole.emplace_back(key, &prototype);
    }
  }
  const auto describe = [&](size_t index) {
    const Survey::Prototype& prototype = *whole[index].second;
    return BudgetedTask{memory_to_bake_whole(prototype.baked.triangles, survey.has_motion()),
                        prototype.baking_whole()};
  };
  run_within(budget, whole.size(), describe, [&](size_t index) {
    const auto [key, prototype] = whole[index];
    BakedPrototype baked = bake_whole(key, prototypes.at(key).cell->take_items(), context);
    prototype->baked.asset = baked.asset;
    prototype->baked.assets = std::move(baked.assets);
  });
  for (const auto& [key, prototype] : whole) assets.push_back(prototype->baked.asset);
  prototypes.clear();
  return cut;
}

void Baker::State::settle_primitives(WaitingPiles& piles, auto take) {
  piles.for_each([&]<typename T>(WaitingPile<T>& pile) {
    scan(pile, Scan::kConsume, budget, [&](std::span<const Waiting<T>> batch) {
      std::vector<T> settled;
      settled.reserve(batch.size());
      for (const auto& [primitive, prototype, translation] : batch) {
        if (survey.space_of(0, translation).is_anchored) continue;
        if (is_collapsed(settled.emplace_back(rounded(primitive, survey.origin()))))
          settled.pop_back();
      }
      take(std::span<const T>(settled));
    });
  });
}

SpilledCells Baker::State::settle(Inventory& inventory) {
  SpilledCells roots;
  SpilledCell& of_set = *roots.emplace_back(std::make_unique<SpilledCell>(scratch));
  SpilledCell& of_action = *roots.emplace_back(std::make_unique<SpilledCell>(scratch));
  const auto into = [&](SpilledCell& root) {
    return [&inventory, &root](auto batch) {
      inventory.add(batch);
      root.append(batch);
    };
  };
  of_set.start_buffering();
  settle_primitives(set, into(of_set));
  settle_primitives(action, into(of_action));
  read_deferred(deferred, [&](const Mesh& mesh, const Transform& to_world, AssetKey,
                              const std::string& place) {
    PlacedMesh(mesh, to_world, survey.materials, place).settle(survey.origin(), into(of_set));
  });
  deferred = std::vector<MeshSource>();

  scan(instances, Scan::kConsume, budget, [&](std::span<const UnplacedInstance> batch) {
    const auto show = [&](const auto& instance) { inventory.add(std::span(&instance, 1)); };
    const auto is_animated = std::mem_fn(&UnplacedInstance::is_animated);
    settle_into(of_set, batch, std::not_fn(is_animated), survey, show);
    settle_into(of_action, batch, is_animated, survey, show);
    for (const UnplacedInstance& unplaced : batch) inventory.add(unplaced);
  });
  for (const auto& root : roots) root->seal();
  return roots;
}

SceneDescription Baker::finish() {
  State& state = *state_;
  Survey& survey = state.survey;
  BakeBudget& budget = state.budget;
  state.seal();
  std::vector<Asset> assets = survey.images.bake(state.blobs, budget);

  Inventory inventory(survey, budget);
  for (const auto& [key, prototype] : state.prototypes) {
    if (!inventory.has_lights(key)) continue;
    prototype.cell->piles.for_each([&, key = key]<typename T>(Pile<T>& pile) {
      if constexpr (kCanBeTableLight<T>)
        scan(pile, Scan::kKeep, budget,
             [&](std::span<const T> batch) { inventory.add(key, batch); });
    });
  }
  BakeContext context{survey.materials, state.blobs, survey.region_size(), {}, survey.has_motion()};
  SpilledCells cells = state.bake_prototypes(context, assets);
  inventory.close_prototypes();
  SpilledCells world = state.settle(inventory);
  cells.insert(cells.begin(), std::move(world.front()));
  cells.push_back(std::move(world.back()));
  SceneDescription scene = inventory.finish();
  ScenePart& whole = scene.whole;
  whole.join({.assets = std::move(assets)});

  release_free_memory();
  const uint64_t regions = survey.expected_regions();
  state.options.require_room_for_index(regions, whole);
  budget.set_aside(regions * kRecordMemory, fmt::format("listing about {} regions", regions));
  whole.regions = bake_spilled(std::move(cells), context, state.scratch, budget);
  state.options.require_room_for_index(whole.regions.size(), whole);
  state.scratch.close();
  release_free_memory();
  return scene;
}

}  // namespace ferry
