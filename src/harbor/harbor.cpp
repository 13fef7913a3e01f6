#include "harbor/harbor.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <variant>

#include "bake/hull/hull.h"
#include "base/error.h"
#include "harbor/market/hall.h"
#include "harbor/modelling/baking.h"
#include "harbor/plan/budget.h"
#include "harbor/plan/lots.h"
#include "harbor/production/production.h"
#include "harbor/production/stage.h"
#include "harbor/shots/shots.h"
#include "harbor/town/props.h"

namespace ferry {
namespace {

using namespace harbor;

constexpr size_t kMostLoosePoints = 12'000;

AssetKey sky_key(uint32_t hour) { return kLeafMaskKey + 1 + hour; }
AssetKey prop_key(uint32_t prop) { return sky_key(kHourCount) + prop; }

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
    part.assets.push_back(
        bake_sky(sky_key(hour), sky, budget.sky_width, hash_of(seed, hour), blobs));
  }
}

std::vector<Instance> place_props(const Model& model, std::span<const BakedPrototype> props) {
  std::vector<Instance> instances;
  for (const auto& [prop, frame] : model.placements()) {
    instances.push_back(instance_of(props[static_cast<size_t>(prop)], frame,
                                    hash_of(model.id(), instances.size())));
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

// A cell of sea with no boats, where the production's stage stands.
Model model_cleared(const Lot& lot, const Budget& budget) {
  return Model::within(lot.triangles, lot.seed(), budget.texture_variants, [&](Model& model) {
    add_water(model, lot);
    add_surroundings(model, lot);
  });
}

bool is_under_the_stage(const Plot& plot) {
  const Cell* cell = std::get_if<Cell>(&plot);
  return cell != nullptr && kStageWaters.contains(*cell);
}

// The production's own series follow these.
enum : uint32_t { kCitySeries, kClearedSeries, kFirstExtraSeries };

// Each series is spread evenly through the list, so that any run of it has its share of every kind
// of thing, and is a few runs of neighbours.
std::vector<HarborPart> list_parts(std::span<const Plot> plots, const Budget& budget,
                                   std::span<const Series> extras) {
  std::multimap<double, HarborPart> parts;
  for (uint32_t number = 0; number < plots.size(); ++number) {
    const bool is_cleared = !extras.empty() && is_under_the_stage(plots[number]);
    parts.emplace((number + 0.5) / plots.size(),
                  HarborPart{is_cleared ? kClearedSeries : kCitySeries, number, budget.part_bytes,
                             budget.part_triangles});
  }
  for (uint32_t series = kFirstExtraSeries; const Series& extra : extras) {
    for (uint32_t number = 0; number < extra.count; ++number) {
      const uint64_t bytes = extra.bytes / extra.count + 1;
      parts.emplace((number + 0.5) / extra.count,
                    HarborPart{series, number, bytes, bytes / kBytesPerTriangle, extra.moves});
    }
    ++series;
  }
  std::vector<HarborPart> in_order;
  in_order.reserve(parts.size());
  for (const auto& entry : parts) in_order.push_back(entry.second);
  return in_order;
}

}  // namespace

struct Harbor::State {
  explicit State(const HarborOptions& options)
      : budget(Budget::of(options)),
        plan(budget.side, options.seed),
        plots(lay_out_parts(plan)),
        production(options.production ? plan_production(options, budget, plan) : Production{}),
        parts(list_parts(plots, budget, production.series)) {}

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
  const Production production;
  const std::vector<HarborPart> parts;

 private:
  mutable std::once_flag props_once_;
  mutable std::vector<BakedPrototype> props_;
  mutable std::vector<Hull> prop_hulls_;
};

Harbor::Harbor(const HarborOptions& options) : state_(std::make_shared<State>(options)) {}

std::span<const HarborPart> Harbor::parts() const { return state_->parts; }

ScenePart Harbor::make_part(uint32_t index, BlobSink& blobs) const {
  FERRY_ASSERT(index < part_count());
  const Budget& budget = state_->budget;
  const uint32_t series = parts()[index].series;
  const uint32_t number = parts()[index].number;
  if (series >= kFirstExtraSeries)
    return state_->production.series[series - kFirstExtraSeries].make_part(number, blobs);

  ScenePart part;
  std::vector<Swatch> swatches;
  double bytes_left = budget.part_bytes;
  {  // This scope frees the meshes before the textures are made.
    const Plot& plot = state_->plots[number];
    Model model =
        series == kClearedSeries
            ? model_cleared({state_->plan, std::get<Cell>(plot), budget.part_triangles}, budget)
            : model_plot(state_->plan, plot, budget);
    model.spend(budget.part_triangles);
    model.name(fmt::format("plot {}", number));
    part = bake_part(model.meshes(), place_props(model, state_->props()), state_->props(),
                     budget.region_size, blobs);
    part.hull = hull_of(model, state_->prop_hulls());
    swatches.assign(model.swatches().begin(), model.swatches().end());
    bytes_left -= estimate_geometry_bytes(model);
  }
  store_textures(std::move(swatches), bytes_left, part, blobs);
  if (number == 0) store_shared(budget, state_->plan.seed(), part, blobs);
  return part;
}

SceneDescription Harbor::describe(ScenePart whole) const {
  std::array<BlobId, kHourCount> skies;
  for (uint32_t hour = 0; hour < kHourCount; ++hour) skies[hour] = find_sky(whole, sky_key(hour));
  whole.hull = ferry::hull_of(whole.hull);
  SceneDescription scene = {
      std::move(whole), {}, make_shots(state_->plan, state_->budget.part_triangles, skies)};
  if (state_->production.series.empty()) return scene;
  scene.has_motion = true;
  std::ranges::move(state_->production.shots(scene.whole), std::back_inserter(scene.shots));
  return scene;
}

}  // namespace ferry
