#include "harbor/production/production.h"

#include "harbor/modelling/baking.h"
#include "harbor/production/cast/cast.h"
#include "harbor/production/cast/groom.h"
#include "harbor/production/plants/woods.h"
#include "harbor/production/production_shots.h"
#include "harbor/production/set/set.h"
#include "harbor/production/vapours/effects.h"

namespace ferry::harbor {
namespace {

// The waterside, the tavern, the plants' prototypes and the sky.
Series set_of(const Cast& cast, const std::shared_ptr<const Flora>& flora, const Budget& budget,
              uint64_t seed, uint64_t region_size) {
  enum : uint32_t { kWaterside, kTavern, kFlora, kSky, kCount };
  // They are seen from much nearer than a block of the city is.
  const uint64_t texture_bytes = min(4 * budget.part_bytes, 32 * kMegabyte);
  return {kCount, 2 * texture_bytes, false,
          [=, seats = cast.seats](uint32_t number, BlobSink& blobs) {
            if (number == kFlora) return Flora::store(blobs);
            if (number == kSky)
              return ScenePart{.assets = {bake_production_sky(budget.sky_width, seed, blobs)}};
            Scenery scenery = {{hash_of(seed, hash_text("set"), number), budget.prop_detail, 1}};
            if (number == kWaterside) {
              add_waterside(scenery, seats);
            } else {
              add_tavern(scenery);
            }
            ScenePart part = flora->bake(scenery.model, scenery.plantings, region_size, blobs);
            const std::span<const Swatch> swatches = scenery.model.swatches();
            store_textures({swatches.begin(), swatches.end()}, texture_bytes, part, blobs);
            return part;
          }};
}

}  // namespace

Production plan_production(const HarborOptions& options, const Budget& budget,
                           const CityPlan& plan) {
  if (options.frame > kLastHarborFrame)
    throw BadInput("the harbor's frames are from 0 to {}, not {}", kLastHarborFrame, options.frame);
  const Amounts amounts = Amounts::of(options.size);
  const double time = options.frame * kFrameTime;
  const uint64_t region_size = options.region_size != 0
                                   ? options.region_size
                                   : default_region_size(0, amounts.hairs * kHairSegments);
  const Cast cast(amounts, options.seed);
  const Woods woods(amounts.plants, options.seed);
  const auto flora = std::make_shared<const Flora>();

  Production production = {{set_of(cast, flora, budget, options.seed, region_size),
                            woods.tiles(flora, region_size), bodies_of(cast, time, region_size),
                            grooms_of(cast, time, region_size)}};
  for (auto& [vapour, share] : effects_at(plan, time)) {
    const auto voxels = static_cast<uint64_t>(share * static_cast<double>(amounts.voxels));
    std::ranges::move(grid_of(std::move(vapour), voxels, region_size),
                      std::back_inserter(production.series));
  }
  const Subjects subjects = {pose_of(cast.hero(), time)[kHead].origin, cloud_base(plan, time),
                             woods.glade()};
  production.shots = [=](const ScenePart& whole) { return production_shots(subjects, whole); };
  return production;
}

}  // namespace ferry::harbor
