#include "bake/survey.h"

#include "bake/bake_options.h"
#include "bake/emitters.h"
#include "bake/partition.h"
#include "bake/set.h"
#include "base/error.h"
#include "base/formats.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

// Zero on any axis where that costs at most a few bits. Elsewhere it is near the middle, on a grid
// so coarse that an edit seldom moves it.
Vec3d origin_for(Vec3d lower, Vec3d upper) {
  const double size = max_component(upper - lower);
  Vec3d origin;
  if (!std::isnormal(size)) return origin;
  const double step = std::ldexp(1.0, std::ilogb(size) - 1);
  for (int axis = 0; axis < 3; ++axis) {
    const double center = (lower[axis] + upper[axis]) / 2;
    if (std::abs(center) > 4 * size) origin[axis] = std::floor(center / step + 0.5) * step;
  }
  return origin;
}

// Whole prototypes may cost each worker as much as this many regions.
constexpr uint64_t kWholeAllowance = 16;
// That cost is estimated for a farm of this size. On a smaller one it grows no faster than each
// worker's share of the scene does.
constexpr uint64_t kNominalWorkers = 32;
// Each cut prototype has at least one region, and a farm places only so many.
constexpr size_t kMostCutPrototypes = 40'000;

// What a prototype's meshes are anchored by, unless they are fine.
constexpr double kPrototypeSpacing = 8192;

constexpr size_t kSampledInstances = 1024;

Bounds widened(const Box& box) { return {to_double(box.lower), to_double(box.upper)}; }

struct PrototypeSummary {
  AssetKey key;
  AnchoredTally inner;
  AnchoredTally outlying;
  double tolerance;
  uint64_t needs_anchors;
};

void add_to(Survey::Prototype& prototype, const AnchoredTally& tally) {
  BakedPrototype& baked = prototype.baked;
  baked.bounds.add(tally.bounds);
  baked.triangles += tally.triangles;
  baked.bricks += tally.bricks;
  baked.emissive_triangles += tally.emissive_triangles;
}

void add_to(Survey::Prototype& prototype, const PrototypeSummary& more, const std::string& place) {
  if (prototype.place.empty()) prototype.place = place;
  add_to(prototype, more.inner);
  prototype.outlying.add(more.outlying);
  prototype.tolerance = min(prototype.tolerance, more.tolerance);
  prototype.needs_anchors = prototype.needs_anchors || more.needs_anchors != 0;
}

}  // namespace

void Survey::Intake::add(const std::array<Vec3d, 3>& triangle) {
  const auto& [a, b, c] = triangle;
  for (const Vec3d& corner : triangle) bounds.add(corner);
  const double size = max_component(max(abs(b - a), abs(c - a)));
  const double distance = max_component(abs(a));
  if (size > distance * 0x1p-16) {
    ++well_kept;
  } else if (size > 0 && size < distance * 0x1p-19) {
    ++spoiled;
    spoiled_bounds.add(a);
  }
}

void Survey::Intake::add(const Intake& other) {
  bounds.add(other.bounds);
  counts += other.counts;
  curve_segments += other.curve_segments;
  spoiled += other.spoiled;
  well_kept += other.well_kept;
  spoiled_bounds.add(other.spoiled_bounds);
  tolerated = {max(tolerated.lower, other.tolerated.lower),
               min(tolerated.upper, other.tolerated.upper)};
  least_tolerance = min(least_tolerance, other.least_tolerance);
}

void Survey::Intake::add_detail(const Bounds& where, double tolerance) {
  if (tolerance == kInfinity) return;
  const Vec3d reach{tolerance, tolerance, tolerance};
  tolerated = {max(tolerated.lower, where.upper - reach),
               min(tolerated.upper, where.lower + reach)};
  least_tolerance = min(least_tolerance, tolerance);
}

// A few triangles that stray from a far scene, or a ground that reaches from there to zero, must
// not cost it its detail.
Vec3d Survey::choose_origin(const Intake& all) {
  const Vec3d usual = origin_for(all.bounds.lower, all.bounds.upper);
  const uint64_t total = all.counts.triangles;
  if (usual != Vec3d{} || all.spoiled <= total / 2 || all.well_kept > total / 100) return usual;
  const Vec3d far = origin_for(all.spoiled_bounds.lower, all.spoiled_bounds.upper);
  return is_in_range(all.bounds.lower - far) && is_in_range(all.bounds.upper - far) ? far : usual;
}

// Each anchor of meshes costs a prototype. So their grid is coarser if that keeps them few, as long
// as every mesh tolerates it. An anchor in a prototype costs an instance for each of the
// prototype's too, so there it is coarser still.
void Survey::choose_grids(const Intake& all) {
  const auto [lower, upper] = all.tolerated;
  if (max(lower, origin_) == origin_ && min(upper, origin_) == origin_) return;
  const auto grid_within = [](double spacing) {
    return AnchorGrid{std::ldexp(
        1.0, std::ilogb(clamp<double>(spacing, AnchorGrid::kLeastSpacing, kMaxCoordinate)))};
  };
  const double ample = all.least_tolerance / 512;
  grid_ = grid_within(ample);
  const auto tolerated_grid = [&](double wanted, double tolerance) {
    return grid_within(max(ample, min(wanted, tolerance)));
  };
  world_grid_ = tolerated_grid(spread_.spacing(), fine_meshes_.limit());
  prototype_grid_ = tolerated_grid(max(spread_.spacing(), kPrototypeSpacing), fine_meshes_.limit());
  for (const auto& [tolerance, prototype, translation] : fine_meshes_.entries()) {
    if (prototype != 0 || tolerance < world_grid_.spacing)
      fine_grids_.try_emplace({prototype, translation},
                              tolerated_grid(spread_.spacing(), tolerance));
  }
}

AnchorGrid Survey::grid_for(AssetKey prototype, Vec3d translation) const {
  const auto fine = fine_grids_.find({prototype, {translation.x, translation.y, translation.z}});
  if (fine != fine_grids_.end()) return fine->second;
  return prototype == 0 ? world_grid_ : prototype_grid_;
}

int64_t Survey::spare_memory() const {
  // Until the survey is sealed, a prototype also has its placings and a pile of each primitive.
  constexpr uint64_t kPrototypeMemory = 1350;
  const uint64_t own = (materials.all().size() + images.size()) * kRecordMemory +
                       prototypes_seen_ * kPrototypeMemory;
  return static_cast<int64_t>(min<uint64_t>(memory_, INT64_MAX) - own - importers_tables_);
}

void Survey::require_room(const std::string& place) const {
  if (spare_memory() >= 0) return;
  throw BadInput(
      "{}: listing the materials, images, lights and objects up to here needs more than the {} "
      "that --memory leaves",
      place, format_size(memory_));
}

void Survey::count_table(uint64_t bytes, const std::string& place) {
  importers_tables_ += bytes;
  require_room(place);
}

void Survey::add_mesh(const PlacedMesh& mesh, AssetKey key, const std::string& place) {
  require_room(place);
  if (mesh.moves()) has_motion_ = true;
  if (mesh.drifts()) drifts_ = true;
  const Hull hull = mesh.hull();
  intakes_.local().curve_segments += mesh.curve_segments();
  MeshDetail detail;
  const auto note_place = [&] {
    const Vec3d at = mesh.translation();
    spread_.add(at);
    if (detail.is_exceeded_by(at)) fine_meshes_.add({detail.tolerance(), key, {at.x, at.y, at.z}});
  };
  if (key == 0) {
    FERRY_ASSERT(mesh.bricks() == 0);
    Intake& intake = intakes_.local();
    for (size_t index = 0; index < mesh.size(); ++index) {
      const std::array<Vec3d, 3> corners = mesh.corners(index);
      intake.add(corners);
      detail.add(corners);
    }
    intake.add_detail({detail.lower(), detail.upper()}, detail.tolerance());
    intake.counts.triangles += mesh.size();
    if (emits(mesh.material())) intake.counts.emissive_triangles += mesh.size();
    const std::lock_guard lock(mutex_);
    if (mesh.size() > 0) note_place();
    hulls_.add(tree_key(key, mesh.is_animated()), hull);
    return;
  }

  AnchoredTally tally{.bricks = mesh.bricks()};
  const bool is_emitter = emits(mesh.material());
  for (size_t index = 0; index < mesh.size(); ++index) {
    const std::array<Vec3d, 3> corners = mesh.corners(index);
    detail.add(corners);
    tally.add(corners, is_emitter, {});
  }
  PrototypeSummary summary{.key = key, .tolerance = detail.tolerance()};
  const bool may_be_anchored = is_outlying(mesh.translation()) && mesh.size() > 0;
  (may_be_anchored ? summary.outlying : summary.inner) = tally;
  if (may_be_anchored && detail.is_exceeded_by(mesh.translation())) summary.needs_anchors = 1;
  const std::lock_guard lock(mutex_);
  if (may_be_anchored) note_place();
  add_to(prototypes_[key], summary, place);
  hulls_.add(key, hull);
  prototypes_seen_ = prototypes_.size();
}

void Survey::add_instance(const UnplacedInstance& instance) {
  const std::lock_guard lock(mutex_);
  Prototype& prototype = prototypes_[instance.prototype];
  prototypes_seen_ = prototypes_.size();
  if (instance.change.span.moves()) has_motion_ = true;
  if (instance.drifts) drifts_ = true;
  if (instance.nest != 0) return nests_.add(instance);
  const uint64_t count = prototype.uses.in_world + 1;
  prototype.uses = {count, count, count};
  Placings& placings = placings_[instance.prototype];
  instance.for_each_transform([&](const Transform& one) { placings.add(one); });
  prototype.least_scale = placings.least_scale;
  const uint64_t rank = hash_of(instance.id, 0);
  if (sampled_instances_.size() == kSampledInstances) {
    if (rank >= sampled_instances_.rbegin()->first) return;
    sampled_instances_.erase(std::prev(sampled_instances_.end()));
  }
  sampled_instances_.emplace(rank, instance);
}

Bytes Survey::summary(std::span<const Vec3d> translations) const {
  std::vector<AssetKey> used;
  for (const BakedMaterial& material : materials.all()) {
    for (const TextureBinding& binding : material.all_bindings()) used.push_back(binding.texture);
  }
  drop_copies(used, std::identity());
  std::vector<PrototypeSummary> listed;
  for (const auto& [key, prototype] : prototypes_) {
    const BakedPrototype& baked = prototype.baked;
    const AnchoredTally inner{.triangles = baked.triangles,
                              .emissive_triangles = baked.emissive_triangles,
                              .bricks = baked.bricks,
                              .bounds = baked.bounds};
    listed.push_back(
        {key, inner, prototype.outlying, prototype.tolerance, prototype.needs_anchors ? 1U : 0U});
  }
  SectionWriter writer(kSurveyTag);
  writer.add(std::vector(translations.begin(), translations.end()));
  writer.add(used);
  writer.add_one(uint64_t{has_motion_});
  writer.add_one(uint64_t{materials.all().size()});
  writer.add(std::vector<Intake>(intakes_.begin(), intakes_.end()));
  writer.add(listed);
  spread_.write(writer);
  fine_meshes_.write(writer);
  materials.names().materials.write(writer);
  materials.names().objects.write(writer);
  hulls_.write(writer);
  return std::move(writer).finish();
}

std::pair<std::vector<Vec3d>, std::vector<AssetKey>> Survey::translations_and_images_in(
    ByteView summary) {
  SectionReader reader(summary, kSurveyTag, "a summary");
  std::vector<Vec3d> translations = reader.next_copy<Vec3d>();
  for (const Vec3d one : translations) reader.require(is_finite(one), "its place makes no sense");
  return {std::move(translations), reader.next_copy<AssetKey>()};
}

void Survey::add_summary(ByteView summary, const std::string& place) {
  SectionReader reader(summary, kSurveyTag, "the summary of " + place);
  reader.next<Vec3d>();
  reader.next<AssetKey>();
  if (reader.next_one<uint64_t>() != 0) has_motion_ = true;
  const std::lock_guard lock(mutex_);
  most_materials_ += reader.next_one<uint64_t>();
  for (const Intake& intake : reader.next<Intake>()) intakes_.local().add(intake);
  for (const PrototypeSummary& listed : reader.next<PrototypeSummary>())
    add_to(prototypes_[listed.key], listed, place);
  spread_.add(reader);
  fine_meshes_.add(reader);
  materials.note_names({NameList(reader), NameList(reader)});
  hulls_.add(reader);
}

std::string Survey::add_shot_image(const TexelImage& image, BlobSink& blobs) {
  const Bytes blob = encode_image_blob(image);
  const BlobId id = blobs.put(blob);
  const AssetKey key = id.low | 1;
  const std::lock_guard lock(mutex_);
  shot_images_[key] = {key, id, blob.size(), AssetKind::kShotImage};
  return blob_reference(id);
}

void Survey::choose_spaces() {
  most_materials_ += materials.all().size();
  for (const BakedMaterial& material : materials.all()) images.require_images_of(material);

  Intake all;
  for (const Intake& intake : intakes_) all.add(intake);
  bounds_of_hulls_ = hulls_.bounds_of(0);
  if (const Bounds action = hulls_.bounds_of(kAction); !action.empty())
    bounds_of_hulls_.add(action);
  count_uses_in_nests();
  for (const auto& [key, prototype] : prototypes_)
    join_hulls_if_costly(hulls_, key, prototype.uses.listed, scratch_);
  outline_nests();
  for (const auto& [key, placings] : placings_) {
    if (const Bounds own = hulls_.bounds_of(key); !own.empty())
      bounds_of_hulls_.add(placings.bounds_of(own));
  }
  for (auto& [key, prototype] : prototypes_) {
    if (!prototype.needs_anchors) {
      add_to(prototype, prototype.outlying);
    } else if (prototype.uses.listed > 0) {
      anchors_of_[key];
      all.tolerated = {};
      all.least_tolerance =
          min(all.least_tolerance, prototype.tolerance * min(prototype.least_scale, 1.0));
    }
  }
  for (const auto& [key, prototype] : prototypes_) {
    if (prototype.draws_nothing()) continue;
    all.counts += prototype.counts();
    if (prototype.uses.in_world == 0) continue;
    const Bounds placed = placings_.at(key).bounds_of(widened(prototype.baked.bounds));
    all.bounds.add(placed);
    all.add_detail(placed, prototype.tolerance * prototype.least_scale);
    // One whose instances are all much nearer to zero would lose by an origin among the spoiled.
    if (2 * max_component(max(-placed.lower, placed.upper)) <
        max_component(abs(all.spoiled_bounds.lower)))
      all.well_kept += prototype.baked.triangles + prototype.members;
  }
  placings_.clear();
  counts_ = all.counts;
  curve_segments_ = all.curve_segments;
  origin_ = choose_origin(all);
  choose_grids(all);
  spread_ = {};
  fine_meshes_ = {};
}

std::unique_ptr<SceneHull> Survey::begin_hull(bool is_animated) const {
  auto hull = std::make_unique<SceneHull>(hulls_, bounds_of_hulls_, scratch_);
  for (const auto& [rank, instance] : sampled_instances_) {
    if (instance.is_animated == is_animated) hull->add(instance.prototype, instance.to_world);
  }
  hull->add(tree_key(0, is_animated), {});
  return hull;
}

// The grid is laid from the source's zero, so a mesh that is given in place keeps its own floats.
MeshSpace Survey::space_of(AssetKey prototype, Vec3d translation) const {
  if (prototype != 0 && !(is_outlying(translation) && anchors_of_.contains(prototype)))
    return {prototype};
  const AnchorGrid grid = grid_for(prototype, translation);
  if (prototype == 0 && (grid.is_near(translation - origin_) || !is_in_range(translation)))
    return {0, origin_};
  const Vec3d anchor = grid.nearest(translation);
  const AssetKey key = hash_of(hash_bytes(bytes_of(std::span(&anchor, 1))), prototype) | 1;
  return {key, anchor, true, prototype};
}

void Survey::add_anchored(const MeshSpace& space, const AnchoredTally& tally,
                          const std::string& place) {
  if (tally.given == 0) return;
  require_room(place);
  const std::lock_guard lock(mutex_);
  Prototype& prototype = prototypes_[space.key];
  prototypes_seen_ = prototypes_.size();
  if (prototype.place.empty()) prototype.place = place;
  if (!prototype.anchor && space.parent != 0) anchors_of_.at(space.parent).push_back(space.key);
  prototype.anchor = space.origin;
  prototype.parent = space.parent;
  prototype.uses = space.parent == 0 ? Uses{1, 1, 1} : prototypes_.at(space.parent).uses;
  add_to(prototype, tally);
  if (space.parent != 0) return;
  counts_.triangles -= tally.given;
  counts_.emissive_triangles -= tally.emissive_given;
}

std::vector<UnplacedInstance> Survey::anchor_instances() const {
  std::vector<UnplacedInstance> instances;
  for (const auto& [key, prototype] : prototypes_) {
    if (!prototype.anchor || prototype.parent != 0) continue;
    const Transform to_world = Transform::translate(*prototype.anchor);
    instances.push_back(
        UnplacedInstance::of(instance_id(key, to_world), key, to_world, "an anchor", {}).value());
  }
  return instances;
}

void Survey::seal(uint64_t region_size, BakeBudget& budget) {
  std::erase_if(prototypes_, [](const auto& entry) { return entry.second.draws_nothing(); });
  bound_nests();
  for (const auto& [key, prototype] : prototypes_) {
    if (prototype.anchor) counts_ += prototype.counts();
  }
  region_size_ =
      region_size != 0 ? region_size : default_region_size(geometry_bytes(), curve_segments_);
  const uint64_t largest_whole = largest_whole_prototype();
  // The world's anchors hold what would have been its regions, and must divide as finely.
  const uint64_t largest_whole_anchor = prototypes_.size() > kMostCutPrototypes
                                            ? largest_whole
                                            : min(largest_whole, region_size_ / kWholeAllowance);
  for (auto& [key, prototype] : prototypes_) {
    const bool is_of_world = prototype.anchor && prototype.parent == 0;
    prototype.baked.is_cut =
        prototype.members > 0 || prototype.baked.weight() * kTypicalTriangleBytes >
                                     (is_of_world ? largest_whole_anchor : largest_whole);
  }

  release_free_memory();
  const uint64_t records = most_materials_ + images.size() + prototypes_.size();
  budget.set_aside(records * kRecordMemory,
                   fmt::format("listing {} materials, images and prototypes", records));
}

// A whole prototype is resident on every worker that has one of its instances, so it does not
// divide among them. The smallest stay whole while they fit the allowance, and the rest are cut.
// The limit goes by halves of a region, so that an edit seldom moves it. See journal/instances.md.
uint64_t Survey::largest_whole_prototype() const {
  uint64_t limit = region_size_;
  for (; limit > 0; limit /= 2) {
    uint64_t cost = 0;
    size_t larger_than_half = 0;
    for (const auto& [key, prototype] : prototypes_) {
      const uint64_t bytes = prototype.baked.weight() * kTypicalTriangleBytes;
      if (bytes > limit / 2) ++larger_than_half;
      if (bytes > limit || prototype.members > 0) continue;
      // Its first copy divides like any region. The index names it once for each region that uses
      // it.
      cost += bytes * (min(prototype.uses.listed, kNominalWorkers) - 1) / kNominalWorkers +
              sizeof(uint32_t) * min(prototype.uses.listed, expected_regions());
    }
    if (cost / kWholeAllowance <= region_size_ || larger_than_half > kMostCutPrototypes) break;
  }
  return limit;
}

uint64_t Survey::geometry_bytes() const {
  return (counts_.triangles + counts_.bricks * kBrickHeft) * kTypicalTriangleBytes +
         counts_.instances * kTypicalInstanceBytes;
}

// They come out about two thirds full.
uint64_t Survey::expected_regions() const { return geometry_bytes() / region_size_ * 3 / 2; }

const Survey::Prototype* Survey::find(AssetKey key) const {
  const auto found = prototypes_.find(key);
  return found == prototypes_.end() ? nullptr : &found->second;
}

void Survey::with_prototypes(
    const UnplacedInstance& unplaced,
    const std::function<void(const UnplacedInstance&, const Prototype&)>& take) const {
  if (unplaced.nest != 0 && find(unplaced.nest) == nullptr) return;
  if (const Prototype* prototype = find(unplaced.prototype)) take(unplaced, *prototype);
  const auto anchors = anchors_of_.find(unplaced.prototype);
  if (anchors == anchors_of_.end()) return;
  for (const AssetKey key : anchors->second) {
    const Prototype* prototype = find(key);
    if (prototype == nullptr) continue;
    UnplacedInstance outlier = unplaced;
    const TimeSpan span = unplaced.change.span;
    outlier.id = MovingInstance::id_in(
        span, with_number(hash_of(MovingInstance::id_outside(span, unplaced.id), key) | 1,
                          number_in(unplaced.id)));
    outlier.prototype = key;
    outlier.to_world.translation = unplaced.to_world.point(prototype->anchor.value());
    if (span.moves())
      outlier.change = unplaced.change.about(*prototype->anchor, unplaced.to_world.linear);
    take(outlier, *prototype);
  }
}

Instance Survey::settle_start(const UnplacedInstance& unplaced, const Prototype& prototype) const {
  // The vertices of the world's meshes have been checked already.
  const bool is_checked = prototype.anchor && prototype.parent == 0;
  if (!is_checked)
    unplaced.require_in_range(placed(widened(prototype.baked.bounds), unplaced.to_world));
  const Vec3d origin = unplaced.nest == 0 ? origin_ : Vec3d{};
  std::optional<Instance> instance = Instance::place(
      unplaced.id, unplaced.prototype, prototype.baked.bounds,
      {unplaced.to_world.linear, unplaced.to_world.translation - origin}, grid_.is_wide());
  if (!instance) {
    throw BadInput("{}: the instance's transform is singular in single precision",
                   unplaced.place.data());
  }
  instance->pose.object = unplaced.object;
  return *instance;
}

}  // namespace ferry
