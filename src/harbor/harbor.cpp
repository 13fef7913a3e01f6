#include "harbor/harbor.h"

#include <algorithm>
#include <mutex>
#include <variant>

#include "bake/hull/hull.h"
#include "bake/part_baker.h"
#include "base/error.h"
#include "harbor/market/hall.h"
#include "harbor/plan/budget.h"
#include "harbor/plan/lots.h"
#include "harbor/shots/shots.h"
#include "harbor/town/props.h"
#include "scene/image_blob.h"

namespace ferry {
namespace {

using namespace harbor;

constexpr uint32_t kMinTextureSide = 16;
// The image, its blob and a level in the making fit, beside what the meshes left of the heap.
constexpr uint32_t kMaxPaintedSide = 1536;
constexpr size_t kMostLoosePoints = 12'000;

AssetKey sky_key(uint32_t hour) { return kLeafMaskKey + 1 + hour; }
AssetKey prop_key(uint32_t prop) { return sky_key(kHourCount) + prop; }

class DiscardedBlobs final : public BlobSink {
 public:
  BlobId put(ByteView blob) override { return BlobId::of(blob); }
};

std::vector<BakedPrototype> bake_props(const Budget& budget, BlobSink& blobs) {
  std::vector<BakedPrototype> props;
  for (uint32_t prop = 0; prop < kPropCount; ++prop) {
    Model model = model_prop(static_cast<Prop>(prop), budget.prop_detail);
    model.name(name_of(static_cast<Prop>(prop)));
    props.push_back(bake_prototype(prop_key(prop), model.meshes(), blobs));
  }
  return props;
}

void store_shared(const Budget& budget, uint64_t seed, ScenePart& part, BlobSink& blobs) {
  part.assets.push_back(bake_mask(kLeafMaskKey, paint_leaf_mask(), blobs));
  for (uint32_t prop = 0; prop < kPropCount; ++prop) {
    part.names.objects.add(name_of(static_cast<Prop>(prop)));
    const Model model = model_prop(static_cast<Prop>(prop), budget.prop_detail);
    for (const Mesh& mesh : model.meshes()) part.names.materials.add(mesh.material->name);
  }
  for (const BakedPrototype& prop : bake_props(budget, blobs)) {
    part.assets.push_back(prop.asset);
    part.counts.triangles += prop.triangles;
  }
  for (uint32_t hour = 0; hour < kHourCount; ++hour) {
    const Sky& sky = sky_at(static_cast<Hour>(hour));
    const Bytes blob = encode_image_blob(paint_sky(sky, budget.sky_width, hash_of(seed, hour)));
    part.assets.push_back({sky_key(hour), blobs.put(blob), blob.size(), AssetKind::kShotImage});
  }
}

std::vector<Instance> place_props(const Model& model, std::span<const BakedPrototype> props) {
  std::vector<Instance> instances;
  for (const auto& [prop, frame] : model.placements()) {
    const BakedPrototype& prototype = props[static_cast<size_t>(prop)];
    instances.push_back(Instance::place(hash_of(model.id(), instances.size()) | 1,
                                        prototype.asset.key, prototype.bounds,
                                        {to_double(frame.axes), to_double(frame.origin)})
                            .value());
  }
  return instances;
}

// `props` has the hull of each kind of prop.
Hull hull_of(const Model& model, std::span<const Hull> props) {
  Hull points;
  const auto add = [&](const Hull& hull, const Transform& to_world) {
    for (const Vec3d point : hull) points.push_back(to_world.point(point));
    if (points.size() > kMostLoosePoints) points = ferry::hull_of(points);
  };
  for (const Mesh& mesh : model.meshes()) add(ferry::hull_of(mesh), {});
  for (const auto& [prop, frame] : model.placements())
    add(props[static_cast<size_t>(prop)], {to_double(frame.axes), to_double(frame.origin)});
  return ferry::hull_of(points);
}

// Textures get the bytes that this estimate leaves. With the regions' true sizes, the picture would
// depend on how the scene is cut.
uint64_t estimate_geometry_bytes(const Model& model) {
  uint64_t bytes = 100 * model.placements().size();
  for (const Mesh& mesh : model.meshes())
    bytes += 14 * mesh.triangles.size() + 16 * mesh.positions.size();
  return bytes;
}

// The largest side at which a texture's blob fits in `bytes`.
uint32_t side_within(double bytes) {
  uint32_t side = kMinTextureSide;
  for (uint32_t step = 1024; step > 0; step /= 2) {
    const uint32_t larger = side + step;
    if (larger <= kMaxPaintedSide && TextureShape{larger, larger}.blob_bytes() <= bytes)
      side = larger;
  }
  return side;
}

// Shares `bytes` out by weight. The heaviest go first, so that what they cannot take passes on.
void store_textures(std::vector<Swatch> swatches, double bytes, ScenePart& part, BlobSink& blobs) {
  std::ranges::stable_sort(swatches, std::greater(),
                           [](const Swatch& s) { return texture_weight(s.finish); });
  double weight_left = 0;
  for (const Swatch& swatch : swatches) weight_left += texture_weight(swatch.finish);
  for (const Swatch& swatch : swatches) {
    const double weight = texture_weight(swatch.finish);
    const uint32_t side = side_within(bytes * weight / weight_left);
    part.assets.push_back(bake_texture(swatch.key, paint_texture(swatch, side), blobs));
    bytes -= part.assets.back().bytes;
    weight_left -= weight;
  }
}

using Plot = std::variant<Cell, Hall::Section>;

// The cells along their curve, with the hall's sections where that first reaches the market.
std::vector<Plot> lay_out_parts(const CityPlan& plan) {
  const std::vector<Cell> cells = plan.cells();
  const std::vector<Hall::Section> sections = Hall(plan).sections();
  const auto market =
      std::ranges::find_if(cells, [&](Cell c) { return plan.market().contains(c); });
  std::vector<Plot> plots(cells.begin(), cells.end());
  plots.insert(plots.begin() + (market - cells.begin()), sections.begin(), sections.end());
  return plots;
}

Model model_plot(const CityPlan& plan, const Plot& plot, const Budget& budget) {
  if (const Cell* cell = std::get_if<Cell>(&plot))
    return model_lot({plan, *cell, budget.part_triangles}, budget.texture_variants);
  const auto& section = std::get<Hall::Section>(plot);
  return Model::within(budget.part_triangles, section.seed, budget.texture_variants,
                       [&](Model& model) { add_hall_section(model, Hall(plan), section); });
}

}  // namespace

struct Harbor::State {
  explicit State(const HarborOptions& options)
      : budget(Budget::of(options)), plan(budget.side, options.seed), plots(lay_out_parts(plan)) {}

  // Every part needs their bounds.
  std::span<const BakedPrototype> props() const {
    std::call_once(props_once_, [this] {
      DiscardedBlobs nowhere;
      props_ = bake_props(budget, nowhere);
      for (uint32_t prop = 0; prop < kPropCount; ++prop)
        prop_hulls_.push_back(hull_of(model_prop(static_cast<Prop>(prop), budget.prop_detail), {}));
    });
    return props_;
  }
  std::span<const Hull> prop_hulls() const {
    props();
    return prop_hulls_;
  }

  const Budget budget;
  const CityPlan plan;
  const std::vector<Plot> plots;

 private:
  mutable std::once_flag props_once_;
  mutable std::vector<BakedPrototype> props_;
  mutable std::vector<Hull> prop_hulls_;
};

Harbor::Harbor(const HarborOptions& options) : state_(std::make_shared<State>(options)) {}

uint32_t Harbor::part_count() const { return static_cast<uint32_t>(state_->plots.size()); }

uint64_t Harbor::triangles() const {
  return uint64_t{part_count()} * state_->budget.part_triangles;
}

ScenePart Harbor::make_part(uint32_t index, BlobSink& blobs) const {
  FERRY_ASSERT(index < part_count());
  const Budget& budget = state_->budget;

  ScenePart part;
  std::vector<Swatch> swatches;
  double bytes_left = budget.part_bytes;
  {  // This scope frees the meshes before the textures are made.
    Model model = model_plot(state_->plan, state_->plots[index], budget);
    model.spend(budget.part_triangles);
    model.name(fmt::format("plot {}", index));
    part = bake_part(model.meshes(), place_props(model, state_->props()), state_->props(),
                     budget.region_size, blobs);
    part.hull = hull_of(model, state_->prop_hulls());
    swatches.assign(model.swatches().begin(), model.swatches().end());
    bytes_left -= estimate_geometry_bytes(model);
  }
  store_textures(std::move(swatches), bytes_left, part, blobs);
  if (index == 0) store_shared(budget, state_->plan.seed(), part, blobs);
  return part;
}

SceneDescription Harbor::describe(ScenePart whole) const {
  std::array<BlobId, kHourCount> skies;
  for (uint32_t hour = 0; hour < kHourCount; ++hour) {
    const auto sky = std::ranges::find(whole.assets, sky_key(hour), &Asset::key);
    FERRY_ASSERT(sky != whole.assets.end());
    skies[hour] = sky->blob;
  }
  whole.hull = ferry::hull_of(whole.hull);
  return {std::move(whole), {}, make_shots(state_->plan, state_->budget.part_triangles, skies)};
}

}  // namespace ferry
