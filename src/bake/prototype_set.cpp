#include "bake/prototype_set.h"

#include "bake/emitters.h"
#include "bake/light_table.h"

namespace ferry {
namespace {

// A prototype of many small meshes gets a write buffer, but only so many can.
constexpr uint64_t kManyMeshes = 256;
constexpr size_t kMostBuffered = 32;

// Both halves of a quad, however many instances there are.
constexpr uint64_t kLeastLights = 2;

}  // namespace

bool is_worth_cutting(uint64_t bytes, uint64_t instances, uint64_t region_size) {
  constexpr double kMapBytesPerInstance = 130;
  // The map may grow by a share of the prototype's size, and by more the bigger it is.
  constexpr double kLeastShare = 1.0 / 128;
  constexpr double kSizeOfWholeShare = 256 * kMegabyte;
  const auto size = static_cast<double>(bytes);
  return bytes > region_size && static_cast<double>(instances) * kMapBytesPerInstance <=
                                    size * max(kLeastShare, size / kSizeOfWholeShare);
}

void PrototypeSet::add_mesh(AssetKey key, const PlacedMesh& mesh, const std::string& place) {
  std::unique_lock lock(mutex_);
  Prototype& prototype = prototypes_[key];
  if (!prototype.spilled) {
    prototype.spilled = std::make_unique<SpilledCell>(scratch_);
    prototype.spilled->prototype = key;
    prototype.place = place;
  }
  Pile<LooseTriangle>& pile = prototype.spilled->triangles;
  if (++prototype.meshes == kManyMeshes && buffered_++ < kMostBuffered) pile.start_buffering();
  lock.unlock();

  Box bounds;
  uint64_t count = 0;
  PileWriter writer(pile);
  for (size_t index = 0; index < mesh.size(); ++index) {
    const LooseTriangle triangle = rounded(mesh.triangle(index), {});
    if (is_collapsed(triangle)) continue;
    writer.add(triangle);
    bounds.add(box_of(triangle));
    ++count;
  }
  writer.flush();

  lock.lock();
  prototype.baked.bounds.add(bounds);
  prototype.baked.triangles += count;
  if (emits(mesh.material())) prototype.baked.emissive_triangles += count;
}

const PrototypeSet::Prototype* PrototypeSet::count_instance(AssetKey key) {
  const auto found = prototypes_.find(key);
  if (found == prototypes_.end() || found->second.baked.triangles == 0) return nullptr;
  ++found->second.instances;
  return &found->second;
}

SceneCounts PrototypeSet::seal() {
  std::erase_if(prototypes_, [](const auto& entry) { return entry.second.instances == 0; });
  SceneCounts counts;
  for (auto& [key, prototype] : prototypes_) {
    prototype.spilled->triangles.seal();
    counts.triangles += prototype.baked.triangles;
    counts.instances += prototype.instances;
    counts.instanced_triangles += prototype.instances * prototype.baked.triangles;
    counts.emissive_triangles += prototype.instances * prototype.baked.emissive_triangles;
  }
  return counts;
}

const PrototypeSet::Prototype* PrototypeSet::find(AssetKey key) const {
  const auto found = prototypes_.find(key);
  return found == prototypes_.end() ? nullptr : &found->second;
}

// The most rows that the instances of any one prototype may offer, so that together they offer no
// more than a table. It keeps the work in proportion to the instances, not to all that they show.
uint64_t PrototypeSet::light_share() const {
  const auto rows_with = [&](uint64_t share) {
    uint64_t rows = 0;
    for (const auto& [key, prototype] : prototypes_) {
      rows += min(share, prototype.instances * prototype.baked.emissive_triangles);
    }
    return rows;
  };
  uint64_t share = 0;
  for (uint64_t step = std::bit_floor(kMaxTableLights); step > 0; step /= 2) {
    if (rows_with(share + step) <= kMaxTableLights) share += step;
  }
  return share;
}

uint64_t PrototypeSet::choose_lights(const MaterialTable& materials, const ImageBaker& images,
                                     MemoryBudget& budget) {
  const uint64_t share = light_share();
  std::vector<std::pair<Prototype*, uint64_t>> quotas;
  uint64_t memory = 0;
  for (auto& [key, prototype] : prototypes_) {
    const uint64_t quota =
        min(prototype.baked.emissive_triangles, max(kLeastLights, share / prototype.instances));
    if (quota == 0) continue;
    quotas.emplace_back(&prototype, quota);
    memory += LightTable::memory(quota);
  }
  budget.set_aside(memory, "choosing the lights of instances");
  for_each_index(quotas.size(), budget.lanes_for(kMegabyte), [&](size_t index) {
    Prototype& prototype = *quotas[index].first;
    LightTable table(quotas[index].second);
    scan(prototype.spilled->triangles, Scan::kKeep, budget,
         [&](std::span<const LooseTriangle> batch) { table.add(batch, materials, images); });
    prototype.baked.lights = table.take();
  });
  return memory;
}

void PrototypeSet::drop_lights() {
  for (auto& [key, prototype] : prototypes_)
    prototype.baked.lights = std::vector<EmissiveTriangle>();
}

SpilledCells PrototypeSet::bake(BakeContext& context, MemoryBudget& budget,
                                std::vector<Asset>& assets) {
  SpilledCells cut;
  std::vector<Prototype*> whole;
  for (auto& [key, prototype] : prototypes_) {
    prototype.is_cut = is_worth_cutting(prototype.baked.triangles * kTypicalTriangleBytes,
                                        prototype.instances, context.region_size);
    if (prototype.is_cut) {
      cut.push_back(std::move(prototype.spilled));
    } else {
      whole.push_back(&prototype);
      context.prototypes[key] = &prototype.baked;
    }
  }
  const auto describe = [&](size_t index) {
    const Prototype& prototype = *whole[index];
    return BudgetedTask{memory_to_bake_whole(prototype.baked.triangles),
                        fmt::format("{}: baking this prototype whole, for its {} instances,",
                                    prototype.place, prototype.instances.load())};
  };
  run_within(budget, whole.size(), describe, [&](size_t index) {
    Prototype& prototype = *whole[index];
    const std::unique_ptr<SpilledCell> spilled = std::move(prototype.spilled);
    BakedPrototype baked = bake_whole(spilled->prototype, {spilled->triangles.take_all()}, context);
    prototype.baked.asset = baked.asset;
    prototype.baked.assets = std::move(baked.assets);
  });
  for (const Prototype* prototype : whole) assets.push_back(prototype->baked.asset);
  return cut;
}

}  // namespace ferry
