#include "harbor/production/plants/woods.h"

#include "base/math/hilbert.h"
#include "harbor/modelling/noise.h"

namespace ferry::harbor {
namespace {

// They fill most of a region of the largest usual size.
constexpr uint64_t kMostPlantsInATile = 28'000;
constexpr uint64_t kPlantBytes = 120;
constexpr int kTreesAlongATile = 6;
constexpr float kNorthShore = 720;
constexpr float kBeach = 16;
constexpr float kGladeRadius = 15;
constexpr float kBareTrunk = 3.5f;

Plant tree_at(Vec2f spot, uint64_t seed, Random& random) {
  if (random.chance(0.3f)) return random.chance(0.6f) ? Plant::kMaple : Plant::kCherry;
  return random.chance(fractal_noise(spot.x / 40, spot.y / 40, 1, seed)) ? Plant::kBeech
                                                                         : Plant::kLime;
}

// Flowers grow in drifts.
Plant herb_at(Vec2f spot, uint64_t seed, Random& random) {
  const float soil = fractal_noise(spot.x / 4, spot.y / 4, 2, seed) + random.uniform(-0.1f, 0.1f);
  if (soil > 0.58f) return Plant::kBluebells;
  if (soil < 0.36f) return Plant::kFern;
  if (random.chance(0.85f)) return Plant::kGrass;
  return random.chance(0.3f) ? Plant::kPoppies : Plant::kDaisies;
}

}  // namespace

Woods::Woods(uint64_t plants, uint64_t seed)
    : plants_(plants), seed_(hash_of(seed, hash_text("woods"))) {
  while (square<uint64_t>(side_) * kMostPlantsInATile < plants) ++side_;
}

Vec3f Woods::on_ground(float x, float z) const {
  const float inland = min(min(x, width() - x), min(z, width() - z));
  const float hills = 30 * fractal_noise(x / 220, z / 220, 3, seed_) * ramp(0, 300, inland);
  return {x - width() / 2, 3 * ramp(-kBeach, 0, inland) - 1.5f + hills, kNorthShore + z};
}

void Woods::add_ground(Model& model, Vec2f corner) const {
  constexpr int kSteps = 24;
  // The island's outermost vertices are drawn out into a beach.
  const auto drawn_out = [&](float x) {
    return x < 1 ? -kBeach : x > width() - 1 ? x + kBeach : x;
  };
  model.sheet({Finish::kMatte, {0.1f, 0.13f, 0.04f}}, {}, kSteps, kSteps, [&](float s, float t) {
    const auto metres = [](float share) { return std::floor(share * kTileSide + 0.5f); };
    return SheetPoint{
        on_ground(drawn_out(corner.x + metres(s)), drawn_out(corner.y + metres(1 - t))), {}};
  });
  model.name("island");
}

std::vector<Planting> Woods::plant(Vec2f corner, uint64_t count, Random& random) const {
  std::vector<Planting> plantings;
  plantings.reserve(count);
  const auto add = [&](Plant plant, Vec2f spot, float scale) {
    const Frame foot = Frame::at(on_ground(spot.x, spot.y)).turned(random.uniform());
    plantings.push_back({plant, foot.scaled(scale * random.uniform(0.65f, 1.1f))});
  };
  for (int row = 0; row < kTreesAlongATile; ++row) {
    for (int column = 0; column < kTreesAlongATile; ++column) {
      const Vec2f place = {column + random.uniform(0.15f, 0.85f),
                           row + random.uniform(0.15f, 0.85f)};
      const Vec2f spot = corner + place * (kTileSide / kTreesAlongATile);
      const float from_glade = length(on_ground(spot.x, spot.y) - glade());
      const bool is_bush = from_glade < kGladeRadius || random.chance(0.25f);
      add(tree_at(spot, seed_, random), spot,
          is_bush ? mix(0.1f, 0.5f, ramp(4, 24, from_glade)) : 1);
      if (is_bush) plantings.back().frame = plantings.back().frame.moved({0, -kBareTrunk, 0});
    }
  }
  // Where they are few they are larger, so that they still cover the ground.
  const float scale = min(2.0f, std::sqrt(static_cast<float>(kMostPlantsInATile) / count));
  while (plantings.size() < count) {
    const Vec2f spot = corner + Vec2f{random.uniform(), random.uniform()} * kTileSide;
    add(herb_at(spot, seed_, random), spot, scale);
  }
  return plantings;
}

Series Woods::tiles(const std::shared_ptr<const Flora>& flora, uint64_t region_size) const {
  const std::vector<uint32_t> order = hilbert_order(side_, side_);
  return {order.size(), plants_ * kPlantBytes, false, [=, *this](uint32_t number, BlobSink& blobs) {
            const uint32_t row = order[number] / side_;
            const Vec2f corner = {order[number] % side_ * kTileSide, row * kTileSide};
            Model model(hash_of(seed_, number), 0, 1);
            add_ground(model, corner);
            Random random(model.id());
            const uint64_t count = (plants_ + number) / order.size();
            return flora->bake(model, plant(corner, count, random), region_size, blobs);
          }};
}

}  // namespace ferry::harbor
