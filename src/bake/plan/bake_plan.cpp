#include "bake/plan/bake_plan.h"

#include "bake/emitters.h"
#include "bake/partition.h"
#include "bake/plan/outboxes.h"
#include "bake/set.h"
#include "base/formats.h"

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

// The hull of one mesh takes no more than this, and those of a large file seldom more than this
// share of it.
constexpr uint64_t kMostHullBytes = 50 * kKilobyte;
constexpr uint64_t kSourcePerHullByte = 32;

// What one file has for the sample of one space.
struct FileSample {
  void add(auto items, uint64_t last_rank) {
    count += items.size();
    for (const auto& one : items) {
      const SampledItem item{rank_of(one), box_of(one)};
      bounds.add(item.box);
      if (item.rank <= last_rank) chosen.push_back(item);
    }
  }

  Box bounds;
  uint64_t count = 0;
  std::vector<SampledItem> chosen;
};

// What one file has for one task.
struct PartialSum {
  uint64_t place;  // Of the task, among those that the file's bounds reach.
  ItemDigest digest;
};

// The digests of some tasks, to which many threads add.
class Sums {
 public:
  Sums(size_t tasks, const Survey& survey) : survey_(survey), sums_(tasks) {}

  void add(size_t task, const LoosePrimitive auto& primitive) {
    const std::lock_guard lock(sums_[task].mutex);
    sums_[task].digest.add(primitive, survey_.materials[primitive.material]);
  }
  void add(size_t task, const std::derived_from<Instance> auto& instance) {
    const std::lock_guard lock(sums_[task].mutex);
    sums_[task].digest.add(instance, survey_.find(instance.prototype)->baked);
  }
  // It leaves out the tasks that have nothing.
  std::vector<PartialSum> all() const {
    std::vector<PartialSum> all;
    for (size_t task = 0; task < sums_.size(); ++task) {
      if (sums_[task].digest.counts.total() > 0) all.push_back({task, sums_[task].digest});
    }
    return all;
  }

 private:
  struct Sum {
    tbb::mutex mutex;
    ItemDigest digest;
  };

  const Survey& survey_;
  std::vector<Sum> sums_;
};

// A plane that clips nothing changes no region, so it must not change a task's key.
Box without_idle_planes(Box cell, const Box& items) {
  for (int axis = 0; axis < 3; ++axis) {
    if (cell.lower[axis] < items.lower[axis]) cell.lower[axis] = -kInfinity;
    if (cell.upper[axis] > items.upper[axis]) cell.upper[axis] = kInfinity;
  }
  return cell;
}

// Sorted.
std::vector<AssetKey> images_of_emitters(const MaterialTable& materials) {
  std::vector<AssetKey> keys;
  for (const BakedMaterial& material : materials.all()) {
    for (const TextureBinding& binding : material.bindings) {
      if (emits(material) && binding.target == TextureTarget::kEmission)
        keys.push_back(binding.texture);
    }
  }
  drop_copies(keys, std::identity());
  return keys;
}

}  // namespace

BakePlan::BakePlan(Source source, const BakeOptions& options, uint64_t task_memory,
                   BlobSink& shot_images, Readers& readers)
    : source_(std::move(source)),
      options_(options),
      readers_(readers),
      budget_(options.memory, options.working_memory()),
      geometry_({.place = source_.name, .pour = source_.pour}, source_.scratch, options, readers,
                survey_, shot_images),
      images_(survey_.images, options, budget_, readers, tasks_),
      facts_(geometry_.files().size()),
      subjects_(images_.keys()) {
  if (readers.count() > 1) meet_readers();
  survey_files();
  survey_.choose_spaces();
  find_portions();
  if (survey_.grid().is_wide()) survey_anchors();
  survey_.seal(options.region_size, budget_);
  options.require_room_for_index(survey_.expected_regions(), {});
  images_.read_ahead(images_of_emitters(survey_.materials));

  Inventory inventory(survey_, budget_);
  divide(task_memory, inventory);
  inventory.close_prototypes();
  sum_up(inventory);
  rest_ = inventory.finish();
  find_users_of_images();
}

// Readers take each other's scene for their own, so they meet on all that the scene depends on.
void BakePlan::meet_readers() {
  images_.read_unstamped();
  uint64_t source = hash_of(geometry_.hash_of_root(), source_.hash_of_shots(), images_.hash(),
                            options_.region_size);
  uint64_t copy = images_.hash_of_copy();
  for (const SourceGeometry::File& file : geometry_.files()) {
    source = hash_of(source, file.common_stamp);
    copy = hash_of(copy, file.exact_stamp);
  }
  readers_.meet(source, options_.reads_copies ? copy : 0);
}

SummaryStep BakePlan::step_over(Step step, std::span<const size_t> files,
                                const std::function<uint64_t(size_t)>& context, Summarize make) {
  SummaryStep summing{hash_of(step)};
  for (const size_t file : files) {
    const SourceGeometry::File& listed = geometry_.files()[file];
    const uint64_t use = hash_of(step, context(file));
    summing.keys.push_back({{use, listed.exact_stamp}, {use, listed.common_stamp}});
    summing.shares.push_back(listed.share);
  }
  summing.read = [this, files, make = std::move(make)](std::span<const size_t> places) {
    std::vector<size_t> unknown;
    for (const size_t place : places) unknown.push_back(files[place]);
    std::vector<Bytes> summaries(unknown.size());
    geometry_.for_each(unknown, [&](size_t place, const SourceGeometry::Read& read) {
      summaries[place] = make(unknown[place], read);
    });
    return summaries;
  };
  return summing;
}

SourceGeometry::Visitor BakePlan::settling(Step step, auto take, Inventory* inventory) {
  const auto count = [this, step](uint64_t items) {
    constexpr uint64_t kStride = 1 << 14;
    const uint64_t before = seen_.fetch_add(items);
    if (before % kStride + items < kStride) return;
    const uint64_t total =
        survey_.counts().triangles + survey_.counts().bricks + survey_.counts().instances;
    const double share = static_cast<double>(total + 1) / readers_.count();
    source_.on_progress(step, min(1.0, static_cast<double>(before) / share));
  };
  const auto show = [take, inventory](AssetKey key, auto items) {
    if (inventory != nullptr && prototype_of(key) == 0) inventory->add(items);
    take(key, items);
  };
  const auto take_mesh = [this, count, show](const Mesh& mesh, const Transform& transform,
                                             AssetKey prototype, const std::string& place) {
    const MeshSpace space = survey_.space_of(prototype, transform.translation);
    if (space.key != 0 && survey_.find(space.key) == nullptr) return;
    const PlacedMesh placed(mesh, transform, survey_.materials, place);
    placed.settle(space.origin,
                  [&](auto batch) { show(tree_key(space.key, mesh.is_animated), batch); });
    count(placed.size());
  };
  const auto take_instance = [this, count, show, inventory](const UnplacedInstance& given) {
    survey_.settle(given, [&](const auto& instance) {
      show(tree_key(given.nest, given.is_animated), std::span(&instance, 1));
    });
    if (inventory != nullptr && given.nest == 0) inventory->add(given);
    count(1);
  };
  return {take_mesh, take_instance};
}

// Every step begins with this.
void BakePlan::read_root(const SourceGeometry::Visitor& visitor) {
  seen_ = 0;
  geometry_.for_each({&SourceGeometry::kRoot, 1},
                     [&](size_t, const SourceGeometry::Read& read) { read(visitor); });
}

auto BakePlan::dealing(auto deal) const {
  return [this, deal](AssetKey key, auto items) {
    const Space& space = spaces_.at(key);
    for (const auto& item : items) {
      if (space.tree) {
        space.tree->route(item, [&](size_t leaf) { deal(space.first_task + leaf, item); });
      } else {
        deal(space.first_task, item);
      }
    }
  };
}

std::vector<size_t> BakePlan::files_with(
    const std::function<bool(AssetKey, const Portion&)>& test) const {
  std::vector<size_t> files;
  for (size_t file = 1; file < facts_.size(); ++file) {
    const auto passes = [&](const auto& entry) { return test(entry.first, entry.second); };
    if (std::ranges::any_of(facts_[file].portions, passes)) files.push_back(file);
  }
  return files;
}

void BakePlan::survey_files() {
  source_.on_progress(Step::kSurveying, 0);
  std::vector<size_t> files;
  for (size_t file = 1; file < facts_.size(); ++file) files.push_back(file);
  const auto survey_alone = [](size_t, const SourceGeometry::Read& read) {
    Survey alone;
    tbb::mutex mutex;
    std::vector<Vec3d> translations;
    read(
        {[&](const Mesh& mesh, const Transform& transform, AssetKey key, const std::string& place) {
          alone.add_mesh(PlacedMesh(mesh, transform, alone.materials, place), key, place);
          const std::lock_guard lock(mutex);
          translations.push_back(transform.translation);
        }});
    drop_copies(translations, [](Vec3d at) { return std::array{at.x, at.y, at.z}; });
    return alone.summary(translations);
  };
  const SummaryStep step = step_over(
      Step::kSurveying, files, [](size_t) { return 0; }, survey_alone);
  // Readers must agree on the groups, so the memory of one of them has no say.
  const uint64_t memory = readers_.count() > 1 ? BakeOptions().memory : options_.memory;
  const auto weight = [&](size_t place) {
    return max(geometry_.files()[files[place]].source.bytes / kSourcePerHullByte, kMostHullBytes);
  };
  summarize(readers_, step, {weight, memory / 16}, [&](size_t place, Bytes summary) {
    survey_.add_summary(summary, geometry_.files()[files[place]].source.place);
    FileFacts& facts = facts_[files[place]];
    std::tie(facts.translations, facts.images) = Survey::translations_and_images_in(summary);
  });
}

void BakePlan::find_portions() {
  const Vec3d origin = survey_.origin();
  for (size_t file = 1; file < facts_.size(); ++file) {
    const MeshSource& source = geometry_.files()[file].source;
    FileFacts& facts = facts_[file];
    facts.hash_of_spaces = hash_bytes(bytes_of(std::span(&origin, 1)));
    for (const Vec3d translation : std::exchange(facts.translations, {})) {
      const MeshSpace space = survey_.space_of(source.prototype, translation);
      facts.portions[tree_key(space.key, source.is_animated)].space = space;
      facts.hash_of_spaces = hash_of(facts.hash_of_spaces, space.key);
    }
  }
}

void BakePlan::survey_anchors() {
  const auto tallying = [this](auto take) -> SourceGeometry::Visitor {
    return {[this, take](const Mesh& mesh, const Transform& transform, AssetKey key,
                         const std::string& place) {
              const MeshSpace space = survey_.space_of(key, transform.translation);
              if (!space.is_anchored) return;
              AnchoredTally tally;
              tally.add(PlacedMesh(mesh, transform, survey_.materials, place), space);
              take(space, tally, place);
            },
            [](const UnplacedInstance&) {}};
  };
  read_root(tallying(std::bind_front(&Survey::add_anchored, &survey_)));

  const std::vector<size_t> files =
      files_with([](AssetKey, const Portion& portion) { return portion.space.is_anchored; });
  const auto tally_alone = [&](size_t file, const SourceGeometry::Read& read) {
    tbb::mutex mutex;
    std::map<AssetKey, AnchoredTally> tallies;
    read(tallying([&](const MeshSpace& space, const AnchoredTally& tally, const std::string&) {
      const std::lock_guard lock(mutex);
      tallies[space.key].add(tally);
    }));
    SectionWriter writer(kTallyTag);
    for (const auto& entry : facts_[file].portions) writer.add_one(tallies[entry.first]);
    return std::move(writer).finish();
  };
  const std::vector<Bytes> summaries = summaries_of(
      Step::kAnchoring, files, [&](size_t file) { return facts_[file].hash_of_spaces; },
      tally_alone);
  for (size_t place = 0; const size_t file : files) {
    SectionReader reader(summaries[place++], kTallyTag, "a file's tally");
    for (const auto& [key, portion] : facts_[file].portions) {
      survey_.add_anchored(portion.space, reader.next_one<AnchoredTally>(),
                           geometry_.files()[file].source.place);
    }
  }
  geometry_.add_to_root(survey_.anchor_instances());
}

// A power of two, so that a scene that changes a little is still divided in the same places.
uint64_t BakePlan::ample_items(uint64_t task_memory) const {
  const uint64_t items = survey_.counts().triangles + survey_.counts().bricks * kBrickHeft +
                         survey_.counts().instances;
  const uint64_t least = std::bit_floor(most_region_items(survey_.region_size()));
  uint64_t ample = max(least, min(kAmpleItems, std::bit_ceil(items / kLeastCells)));
  // A cell may turn out half as large again as its sample showed.
  while (ample > least &&
         2 * memory_to_bake(ample, survey_.region_size(), survey_.has_motion()) > task_memory)
    ample /= 2;
  // Readers must agree on the cells, so the memory of one of them has no say.
  if (readers_.count() > 1) return ample;
  while (ample < items && items / ample * Split::kSampleSize * kSampleMemory > budget_.available())
    ample *= 2;
  return ample;
}

void BakePlan::divide(uint64_t task_memory, Inventory& inventory) {
  const uint64_t ample = ample_items(task_memory);
  std::map<AssetKey, RankSample> samples;
  uint64_t in_world = survey_.counts().triangles + survey_.counts().instances;
  for (const auto& [key, prototype] : survey_.prototypes()) {
    in_world -= prototype.counts().triangles + prototype.members;
    if (!prototype.baked.is_cut) continue;
    samples.try_emplace(key, Cell{}, prototype.baked.triangles + prototype.members,
                        Split::kSampleSize, divide_up(ample, prototype.baked.heft()));
  }
  samples.try_emplace(0, Cell{}, in_world, Split::kSampleSize, ample);
  samples.try_emplace(kAction, Cell{}, 0, Split::kSampleSize, ample);
  std::atomic<bool> has_action =
      !files_with([](AssetKey key, const Portion&) { return key == kAction; }).empty();
  read_root(settling(Step::kSampling, [&]<typename T>(AssetKey key, std::span<const T> items) {
    if (key == kAction && !has_action) has_action = true;
    if constexpr (kCanBeTableLight<T>) inventory.add(key, items);
    if (const auto sample = samples.find(key); sample != samples.end()) sample->second.offer(items);
  }));
  if (!has_action) samples.erase(kAction);
  sample_files(samples, inventory);

  for (auto& [key, sample] : samples) {
    const uint64_t heft = prototype_of(key) == 0 ? 1 : survey_.find(key)->baked.heft();
    add_space(key,
              CellTree(sample, divide_up(ample, heft), survey_.region_size() / heft, kMostLevels));
  }
  for (const auto& [key, prototype] : survey_.prototypes()) {
    if (!prototype.baked.is_cut) add_space(key, std::nullopt);
  }
  budget_.set_aside(tasks_.size() * kRecordMemory, fmt::format("listing {} tasks", tasks_.size()));
}

void BakePlan::sample_files(std::map<AssetKey, RankSample>& samples, Inventory& inventory) {
  const std::vector<size_t> files =
      files_with([&](AssetKey key, const Portion&) { return samples.contains(key); });
  const auto sample_alone = [&](size_t file, const SourceGeometry::Read& read) {
    tbb::mutex mutex;
    std::map<AssetKey, FileSample> own;
    read(settling(Step::kSampling, [&](AssetKey key, auto items) {
      if (items.empty() || !samples.contains(key)) return;
      const uint64_t last_rank = samples.at(key).last_rank();
      const std::lock_guard lock(mutex);
      own[key].add(items, last_rank);
    }));
    SectionWriter writer(kSampleTag);
    for (const auto& entry : facts_[file].portions) {
      auto& [bounds, count, chosen] = own[entry.first];
      drop_copies(chosen, &SampledItem::rank);
      writer.add_one(bounds);
      writer.add_one(count);
      writer.add(chosen);
    }
    return std::move(writer).finish();
  };
  const auto context = [&](size_t file) {
    uint64_t hash = facts_[file].hash_of_spaces;
    for (const auto& [key, portion] : facts_[file].portions)
      hash = hash_of(hash, samples.contains(key) ? samples.at(key).last_rank() : 0);
    return hash;
  };
  std::vector<Bytes> summaries = summaries_of(Step::kSampling, files, context, sample_alone);
  for (size_t place = 0; const size_t file : files) {
    const Bytes summary = std::move(summaries[place++]);
    SectionReader reader(summary, kSampleTag, "a file's sample");
    for (auto& [key, portion] : facts_[file].portions) {
      portion.bounds = reader.next_one<Box>();
      const uint64_t count = reader.next_one<uint64_t>();
      if (prototype_of(key) == 0) inventory.count(count, portion.bounds);
      const std::span chosen = reader.next<SampledItem>();
      if (samples.contains(key)) samples.at(key).offer(chosen);
    }
  }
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
  std::vector<ItemDigest> digests(tasks_.size());
  Sums of_root(tasks_.size(), survey_);
  const auto add = [&](size_t task, const auto& item) { of_root.add(task, item); };
  read_root(settling(Step::kSumming, dealing(add), &inventory));
  for (const auto& [task, digest] : of_root.all()) {
    digests[task] = digest;
    facts_[SourceGeometry::kRoot].items_by_task.emplace_back(task, digest.counts.total());
  }
  sum_up_files(digests);

  for (size_t index = 0; index < tasks_.size(); ++index) {
    BakeTask& task = tasks_[index];
    if (task.is_image()) continue;
    const ItemDigest& digest = digests[index];
    task.digest = digest.sum;
    task.cell.bounds = without_idle_planes(task.cell.bounds, digest.bounds);
    task.items = digest.counts;
    task.most_records =
        static_cast<uint32_t>(min<uint64_t>(task.items.primitives(), survey_.most_materials()) +
                              min<uint64_t>(task.items.instances(), survey_.prototypes().size()));
  }
}

// A file's sums depend only on the planes that cross its bounds, so an edit elsewhere keeps them.
void BakePlan::sum_up_files(std::vector<ItemDigest>& digests) {
  const std::vector<size_t> files =
      files_with([&](AssetKey key, const Portion&) { return spaces_.contains(key); });
  std::map<size_t, CellTree::Branch> branches;  // Their leaves are numbered as tasks.
  for (const size_t file : files) {
    CellTree::Branch& all = branches[file] = {{}, facts_[file].hash_of_spaces};
    for (const auto& [key, portion] : facts_[file].portions) {
      if (!spaces_.contains(key)) continue;
      const auto& [first_task, tree] = spaces_.at(key);
      const CellTree::Branch own = tree ? tree->branch_over(portion.bounds) : CellTree::Branch{{0}};
      for (const size_t leaf : own.leaves) all.leaves.push_back(first_task + leaf);
      all.hash = hash_of(all.hash, key, tree.has_value(), own.hash);
    }
    std::ranges::sort(all.leaves);
  }
  const auto sum_alone = [&](size_t file, const SourceGeometry::Read& read) {
    const std::vector<size_t>& reached = branches.at(file).leaves;
    Sums sums(reached.size(), survey_);
    read(settling(Step::kSumming, dealing([&](size_t task, const auto& item) {
                    const auto place = std::ranges::lower_bound(reached, task);
                    require_unchanged(place != reached.end() && *place == task);
                    sums.add(place - reached.begin(), item);
                  })));
    SectionWriter writer(kSumsTag);
    writer.add(sums.all());
    return std::move(writer).finish();
  };
  const auto context = [&](size_t file) { return branches.at(file).hash; };
  const std::vector<Bytes> summaries = summaries_of(Step::kSumming, files, context, sum_alone);
  for (size_t index = 0; const size_t file : files) {
    const std::vector<size_t>& reached = branches.at(file).leaves;
    SectionReader reader(summaries[index++], kSumsTag, "a file's sums");
    for (const auto& [place, digest] : reader.next<PartialSum>()) {
      reader.require(place < reached.size(), "it names a cell that the file does not reach");
      digests[reached[place]].add(digest);
      facts_[file].items_by_task.emplace_back(reached[place], digest.counts.total());
    }
  }
}

void BakePlan::require_unchanged(bool is_unchanged) const {
  if (!is_unchanged) throw BadInput("{}: changed while it was being read", source_.name);
}

// It is drawn by lot, as the index draws the region that keeps an image.
void BakePlan::find_users_of_images() {
  for (const FileFacts& file : facts_) {
    for (const AssetKey image : file.images) {
      for (const auto& [task, items] : file.items_by_task) {
        size_t& user = users_.try_emplace(image, task).first->second;
        if (hash_of(image, task) > hash_of(image, user)) user = task;
      }
    }
  }
}

std::optional<size_t> BakePlan::user_of(size_t image) const {
  const auto user = users_.find(subjects_[image]);
  if (user == users_.end() || tasks_[user->second].kind != Kind::kCell) return std::nullopt;
  return user->second;
}

std::string BakePlan::describe(size_t task) const {
  if (tasks_[task].is_image()) return survey_.images.baking(subjects_[task]);
  if (tasks_[task].kind == Kind::kPrototype) return survey_.find(subjects_[task])->baking_whole();
  return building_regions(survey_.region_size());
}

void BakePlan::send_geometry(uint32_t share, std::span<const size_t> wanted, const TakeChunk& take,
                             const TaskSent& sent) {
  std::vector<bool> is_wanted(tasks_.size());
  for (const size_t task : wanted) is_wanted[task] = true;
  std::vector<uint64_t> expected(tasks_.size());
  std::vector<size_t> files;
  for (size_t file = 0; file < facts_.size(); ++file) {
    for (const auto& [task, items] : facts_[file].items_by_task) {
      if (geometry_.files()[file].share != share || !is_wanted[task]) continue;
      expected[task] += items;
      if (files.empty() || files.back() != file) files.push_back(file);
    }
  }
  seen_ = 0;
  source_.on_progress(Step::kSending, 0);
  Outboxes outboxes(expected, min(options_.working_memory() / 4, kMostWaitingBytes), survey_, take,
                    sent);
  const auto add = [&](size_t task, const auto& item) { outboxes.add(task, item); };
  geometry_.for_each(files, [&](size_t, const SourceGeometry::Read& read) {
    read(settling(Step::kSending, dealing(add)));
  });
  require_unchanged(outboxes.are_complete());
}

SceneDescription BakePlan::join(std::span<const ScenePart> parts) const {
  FERRY_ASSERT(parts.size() == tasks_.size());
  SceneDescription scene = rest_;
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
        whole.regions.emplace_back(region).prototype = prototype_of(key);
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
