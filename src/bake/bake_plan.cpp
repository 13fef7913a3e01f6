#include "bake/bake_plan.h"

#include "bake/partition.h"
#include "bake/source_chunk.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

using Kind = BakeTask::Kind;

// So many that an edit in one place touches a small share of them, if the scene has the regions.
constexpr uint64_t kLeastCells = 512;
// A fraction of a second's work.
constexpr uint64_t kAmpleItems = 1 << 18;
constexpr uint32_t kMostLevels = 200;
// For each sampled item: while the tree grows, or beside the importer.
constexpr uint64_t kSampleMemory = 160;
// For the items that wait until they fill a chunk.
constexpr uint64_t kMostWaitingBytes = kGigabyte;
constexpr uint64_t kLeastChunkItems = 64;
constexpr uint64_t kAmpleChunks = 4096;  // Of one task.

void add_item(Items& items, const LooseTriangle& triangle) { items.triangles.push_back(triangle); }
void add_item(Items& items, const Instance& instance) { items.instances.push_back(instance); }

// A plane that clips nothing changes no region, so it must not change a task's key.
Box without_idle_planes(Box cell, const Box& items) {
  for (int axis = 0; axis < 3; ++axis) {
    if (cell.lower[axis] < items.lower[axis]) cell.lower[axis] = -kInfinity;
    if (cell.upper[axis] > items.upper[axis]) cell.upper[axis] = kInfinity;
  }
  return cell;
}

// In one chunk, unless they have very many materials.
void encode_chunks(Items items, const Survey& survey, const std::function<void(Bytes)>& take) {
  if (Bytes chunk = encode_chunk(items, survey); chunk.size() <= kMaxChunkBytes) {
    return take(std::move(chunk));
  }
  const auto middle = items.triangles.begin() + std::ssize(items.triangles) / 2;
  encode_chunks({{middle, items.triangles.end()}}, survey, take);
  items.triangles.erase(middle, items.triangles.end());
  encode_chunks(std::move(items), survey, take);
}

}  // namespace

// One reading of the source.
class BakePlan::Pass final : public SceneSink {
 public:
  using TakeMesh = std::function<void(const PlacedMesh&, AssetKey, const std::string& place)>;

  // Only the first has somewhere to store the shots' images, and takes note of any image.
  Pass(BakePlan& plan, Step step, BlobSink* shot_images, TakeMesh mesh,
       std::function<void(const UnplacedInstance&)> instance)
      : plan_(plan),
        step_(step),
        shot_images_(shot_images),
        take_mesh_(std::move(mesh)),
        take_instance_(std::move(instance)) {}

  void add_mesh(Mesh mesh, const Transform& transform, AssetKey prototype,
                const std::string& place) override {
    take_mesh_(PlacedMesh(mesh, transform, plan_.survey_.materials, place), prototype, place);
    count(mesh.triangles.size());
  }
  void add_instance(uint64_t id, AssetKey prototype, const Transform& to_world,
                    const std::string& place, std::string_view object) override {
    if (const auto instance = UnplacedInstance::of(id, prototype, to_world, place, object)) {
      plan_.survey_.materials.note_object(object);
      take_instance_(*instance);
    }
    count(1);
  }
  void add_texture(ImageSource source) override { add(std::move(source), AssetKind::kTexture); }
  void add_mask(ImageSource source) override { add(std::move(source), AssetKind::kMask); }
  std::string add_shot_image(const TexelImage& image) override {
    return shot_images_ != nullptr ? plan_.survey_.add_shot_image(image, *shot_images_)
                                   : blob_reference({});
  }
  uint64_t importer_memory() const override { return plan_.options_.importer_memory(); }
  std::filesystem::path scratch() const override { return plan_.source_.scratch; }

 private:
  void count(uint64_t items) {
    constexpr uint64_t kStride = 1 << 14;
    const uint64_t before = seen_.fetch_add(items);
    if (before % kStride + items < kStride) return;
    const uint64_t total = plan_.survey_.counts().triangles + plan_.survey_.counts().instances;
    plan_.source_.on_progress(
        step_, total == 0 ? 0 : min(1.0, static_cast<double>(before) / static_cast<double>(total)));
  }
  void add(ImageSource source, AssetKind kind) {
    if (shot_images_ != nullptr) plan_.survey_.images.add(std::move(source), kind);
  }

  BakePlan& plan_;
  Step step_;
  std::atomic<uint64_t> seen_ = 0;
  BlobSink* shot_images_;
  TakeMesh take_mesh_;
  std::function<void(const UnplacedInstance&)> take_instance_;
};

BakePlan::BakePlan(Source source, const BakeOptions& options, uint64_t task_memory,
                   BlobSink& shot_images)
    : source_(std::move(source)),
      options_(options),
      budget_(options.memory, options.working_memory()) {
  source_.on_progress(Step::kSurveying, 0);
  Pass first(*this, Step::kSurveying, &shot_images, std::bind_front(&Survey::add_mesh, &survey_),
             std::bind_front(&Survey::add_instance, &survey_));
  source_.pour(first);
  survey_.seal(options.region_size, budget_);
  options.require_room_for_index(survey_.expected_regions(), {});

  add_image_tasks();
  Inventory inventory(survey_, budget_);
  divide(task_memory, inventory);
  inventory.close_prototypes();
  sum_up(inventory);
  rest_ = inventory.finish();
}

void BakePlan::read(Step step, const TakeTriangles& triangles, const TakeInstance& instance) {
  const auto take_mesh = [&](const PlacedMesh& mesh, AssetKey key, const std::string&) {
    if (key != 0 && survey_.find(key) == nullptr) return;
    mesh.settle(key == 0 ? survey_.origin() : Vec3d{},
                [&](std::span<const LooseTriangle> batch) { triangles(key, batch); });
  };
  const auto take_instance = [&](const UnplacedInstance& unplaced) {
    if (const std::optional<Instance> placed = survey_.settle(unplaced)) instance(*placed);
  };
  Pass pass(*this, step, nullptr, take_mesh, take_instance);
  source_.pour(pass);
  release_free_memory();
}

template <typename Take>
void BakePlan::deal(Step step, Inventory* inventory, const Take& take) {
  const auto route = [&](const Space& space, const auto& item) {
    if (!space.tree) return take(space.first_task, item);
    space.tree->route(item, [&](size_t leaf) { take(space.first_task + leaf, item); });
  };
  read(
      step,
      [&](AssetKey key, std::span<const LooseTriangle> triangles) {
        if (inventory != nullptr && key == 0) inventory->add(triangles);
        const Space& space = spaces_.at(key);
        for (const LooseTriangle& triangle : triangles) route(space, triangle);
      },
      [&](const Instance& instance) {
        if (inventory != nullptr) inventory->add(instance);
        route(spaces_.at(0), instance);
      });
}

void BakePlan::add_image_tasks() {
  subjects_ = survey_.images.keys();
  tasks_.resize(subjects_.size());
  survey_.images.load(subjects_, budget_, [&](size_t i, AssetKind kind, const TexelImage& image) {
    tasks_[i] = {.digest = BlobId::of(bytes_of(image.texels)),
                 .kind = kind == AssetKind::kMask ? Kind::kMask : Kind::kTexture,
                 .shape = shape_of(image)};
  });
}

// A power of two, so that a scene that changes a little is still divided in the same places.
uint64_t BakePlan::ample_items(uint64_t task_memory) const {
  const uint64_t items = survey_.counts().triangles + survey_.counts().instances;
  const uint64_t least = std::bit_floor(most_region_items(survey_.region_size()));
  uint64_t ample = max(least, min(kAmpleItems, std::bit_ceil(items / kLeastCells)));
  // A cell may turn out half as large again as its sample showed.
  while (ample > least && 2 * memory_to_bake(ample, survey_.region_size()) > task_memory)
    ample /= 2;
  while (ample < items && items / ample * Split::kSampleSize * kSampleMemory > budget_.available())
    ample *= 2;
  return ample;
}

void BakePlan::divide(uint64_t task_memory, Inventory& inventory) {
  const uint64_t ample = ample_items(task_memory);
  std::map<AssetKey, RankSample> samples;
  uint64_t in_world = survey_.counts().triangles + survey_.counts().instances;
  for (const auto& [key, prototype] : survey_.prototypes()) {
    in_world -= prototype.baked.triangles;
    if (!prototype.baked.is_cut) continue;
    samples.try_emplace(key, Cell{}, prototype.baked.triangles, Split::kSampleSize, ample);
  }
  RankSample& world =
      samples.try_emplace(0, Cell{}, in_world, Split::kSampleSize, ample).first->second;
  read(
      Step::kSampling,
      [&](AssetKey key, std::span<const LooseTriangle> triangles) {
        inventory.add(key, triangles);
        if (samples.contains(key)) samples.at(key).offer(triangles);
      },
      [&](const Instance& instance) { world.offer(std::span(&instance, 1)); });

  for (auto& [key, sample] : samples) {
    add_space(key, CellTree(sample, ample, survey_.region_size(), kMostLevels));
  }
  for (const auto& [key, prototype] : survey_.prototypes()) {
    if (!prototype.baked.is_cut) add_space(key, std::nullopt);
  }
  budget_.set_aside(tasks_.size() * kRecordMemory, fmt::format("listing {} tasks", tasks_.size()));
}

void BakePlan::add_space(AssetKey key, std::optional<CellTree> tree) {
  const Space& space = spaces_[key] = {tasks_.size(), std::move(tree)};
  if (space.tree) {
    for (const CellTree::Leaf& leaf : space.tree->leaves()) {
      tasks_.push_back({.region_size = survey_.region_size(),
                        .cell = leaf.cell,
                        .most_distinct = leaf.most_items});
    }
  } else {
    tasks_.push_back(
        {.kind = Kind::kPrototype, .most_distinct = survey_.find(key)->baked.triangles});
  }
  subjects_.resize(tasks_.size(), key);
}

void BakePlan::sum_up(Inventory& inventory) {
  struct Sum {
    tbb::mutex mutex;
    ItemDigest digest;
  };
  std::vector<Sum> sums(tasks_.size());
  deal(Step::kSumming, &inventory, [&]<typename T>(size_t task, const T& item) {
    const std::lock_guard lock(sums[task].mutex);
    if constexpr (std::is_same_v<T, Instance>) {
      sums[task].digest.add(item, survey_.find(item.prototype)->baked);
    } else {
      sums[task].digest.add(item, survey_.materials[item.material]);
    }
  });
  for (size_t index = 0; index < tasks_.size(); ++index) {
    BakeTask& task = tasks_[index];
    if (task.is_image()) continue;
    const ItemDigest& digest = sums[index].digest;
    task.digest = digest.sum;
    task.cell.bounds = without_idle_planes(task.cell.bounds, digest.bounds);
    task.triangles = digest.triangles;
    task.instances = digest.instances;
    task.most_records =
        static_cast<uint32_t>(min<uint64_t>(task.triangles, survey_.materials.all().size()) +
                              min<uint64_t>(task.instances, survey_.prototypes().size()));
  }
}

std::string BakePlan::describe(size_t task) const {
  if (tasks_[task].is_image()) return survey_.images.baking(subjects_[task]);
  if (tasks_[task].kind == Kind::kPrototype) return survey_.find(subjects_[task])->baking_whole();
  return building_regions(survey_.region_size());
}

void BakePlan::send(std::span<const size_t> wanted, const TakeChunk& take, const TaskSent& sent) {
  std::vector<size_t> images;
  std::vector<size_t> others;
  for (const size_t task : wanted) (tasks_[task].is_image() ? images : others).push_back(task);
  source_.on_progress(Step::kSending, 0);
  if (!others.empty()) send_items(others, take, sent);
  send_images(images, take, sent);
}

void BakePlan::send_items(std::span<const size_t> wanted, const TakeChunk& take,
                          const TaskSent& sent) {
  struct Outbox {
    bool is_wanted = false;
    tbb::mutex mutex;
    Items waiting;
    uint64_t full = 0;
    uint64_t unseen = 0;
    std::atomic<uint64_t> untaken = 0;
  };
  std::vector<Outbox> outboxes(tasks_.size());
  const uint64_t room = min(options_.working_memory() / 4, kMostWaitingBytes) / wanted.size();
  for (const size_t task : wanted) {
    Outbox& outbox = outboxes[task];
    outbox.is_wanted = true;
    outbox.untaken = outbox.unseen = tasks_[task].triangles + tasks_[task].instances;
    const uint64_t items = max(room / sizeof(Instance), outbox.unseen / kAmpleChunks);
    outbox.full = std::bit_floor(clamp<uint64_t>(items, kLeastChunkItems, kMaxChunkItems));
  }
  const auto require_same = [&](bool is_same) {
    if (!is_same) throw BadInput("{}: changed while it was being read", source_.name);
  };

  deal(Step::kSending, nullptr, [&](size_t task, const auto& item) {
    Outbox& outbox = outboxes[task];
    if (!outbox.is_wanted) return;
    std::unique_lock lock(outbox.mutex);
    require_same(outbox.unseen > 0);
    add_item(outbox.waiting, item);
    if (--outbox.unseen > 0 && outbox.waiting.size() < outbox.full) return;
    Items items = std::exchange(outbox.waiting, {});
    lock.unlock();
    const size_t count = items.size();
    encode_chunks(std::move(items), survey_, [&](Bytes chunk) { take(task, std::move(chunk)); });
    if ((outbox.untaken -= count) == 0) sent(task);
  });
  for (const size_t task : wanted) require_same(outboxes[task].unseen == 0);
}

void BakePlan::send_images(std::span<const size_t> wanted, const TakeChunk& take,
                           const TaskSent& sent) {
  std::vector<AssetKey> keys;
  for (const size_t task : wanted) keys.push_back(subjects_[task]);
  survey_.images.load(keys, budget_, [&](size_t index, AssetKind, const TexelImage& image) {
    for (ByteView rest = bytes_of(image.texels); !rest.empty();) {
      const ByteView chunk = rest.first(min(rest.size(), kMaxChunkBytes / 4));
      take(wanted[index], {chunk.begin(), chunk.end()});
      rest = rest.subspan(chunk.size());
    }
    sent(wanted[index]);
  });
}

SceneDescription BakePlan::join(std::span<const ScenePart> parts) const {
  FERRY_ASSERT(parts.size() == tasks_.size());
  SceneDescription scene{rest_, survey_.origin()};
  ScenePart& whole = scene.whole;
  std::map<AssetKey, std::vector<AssetKey>> assets_of_prototypes;
  for (size_t task = 0; task < tasks_.size(); ++task) {
    const AssetKey key = subjects_[task];
    for (Asset asset : parts[task].assets) {
      asset.key = key;
      whole.assets.push_back(asset);
    }
    for (const RegionSummary& region : parts[task].regions) {
      if (tasks_[task].kind == Kind::kPrototype) {
        whole.assets.push_back({key, region.blob, region.bytes, AssetKind::kPrototype});
        assets_of_prototypes[key] = region.assets;
      } else {
        whole.regions.emplace_back(region).prototype = key;
      }
    }
  }
  // No cell's task knows what the prototypes in it use.
  for (RegionSummary& region : whole.regions) {
    for (const AssetKey key : std::vector(region.assets)) {
      if (!assets_of_prototypes.contains(key)) continue;
      std::ranges::copy(assets_of_prototypes.at(key), std::back_inserter(region.assets));
    }
    drop_copies(region.assets, std::identity());
  }
  options_.require_room_for_index(whole.regions.size(), whole);
  return scene;
}

}  // namespace ferry
