#include "harbor/production/vapours/effects.h"

#include <algorithm>

#include "harbor/modelling/noise.h"
#include "harbor/production/stage.h"

namespace ferry::harbor {
namespace {

// It swings to and fro, so that it stays in view at any frame.
Vec3f cloud_drift(double time) { return {30 * sine(cycle(time, 1.0 / 240)), 0, 0}; }

// Towers that bud twice, as a cauliflower does.
std::vector<Puff> cumulus(uint64_t seed) {
  std::vector<Puff> puffs = {{{0, 40, -5}, 47},   {{-62, 30, 8}, 34},  {{66, 32, -8}, 38},
                             {{-24, 90, -5}, 32}, {{36, 80, 5}, 26},   {{-108, 18, 0}, 20},
                             {{115, 18, 8}, 21},  {{-6, 126, -8}, 19}, {{30, 20, 42}, 23},
                             {{-32, 17, 42}, 19}};
  for (Puff& puff : puffs) puff.center = stage().axes * puff.center;
  Random random(seed);
  size_t first = 0;
  for (const int buds : {26, 16}) {
    const std::vector<Puff> grown = puffs;
    for (const Puff& parent : std::span(grown).subspan(first)) {
      for (int bud = 0; bud < buds; ++bud) {
        const Vec3f out = normalize(random_in_ball(random)) * parent.radius;
        const Vec3f tip = parent.center + out * 1.05f;
        const float radius = parent.radius * random.uniform(0.2f, 0.42f);
        const auto buries = [&](const Puff& other) {
          return length(tip - other.center) < other.radius;
        };
        if (tip.y > 3 && std::ranges::none_of(grown, buries))
          puffs.push_back({parent.center + out * 0.97f, radius});
      }
    }
    first = grown.size();
  }
  return puffs;
}

Vapour cloud(const CityPlan& plan, double time) {
  return {.name = "cloud",
          .place = cloud_base(plan, time),
          .velocity = cloud_drift(time + 1) - cloud_drift(time),
          .puffs = cumulus(plan.seed()),
          .softness = 1,
          .eddy = 11,
          .roughness = 4.5f,
          .look = {.scattering = Rgb::gray(0.4f), .anisotropy = 0.6f},
          .churns = false};
}

// A steady stream of puffs, each of which rises, swells, strays and fades.
struct Plume {
  Vapour at(double time, std::string name, Vec3f source, const VolumeLook& look) const {
    const Vec3f velocity = (rise + blown) / life;
    Vapour vapour = {.name = std::move(name),
                     .place = source,
                     .velocity = velocity,
                     .softness = softness * max(radii.x, radii.y),
                     .eddy = 0.8f * max(radii.x, radii.y),
                     .roughness = 0.6f * max(radii.x, radii.y),
                     .drift = to_float(to_double(velocity) * time),
                     .look = look};
    const double emitted = time / life * count;
    for (int i = 0; i < count; ++i) {
      Random random(hash_of(hash_text(vapour.name), static_cast<int64_t>(emitted) - i));
      const float age = (i + cycle(emitted, 1)) / count;
      const float radius = mix(radii.x, radii.y, age);
      const Vec3f start = random_in_ball(random) * mouth;
      const Vec3f stray = random_in_ball(random) * (radius * std::sqrt(age));
      vapour.puffs.push_back(
          {start * (1 - gathering * age) + stray + rise * age + blown * (age * age),
           radius * random.uniform(0.6f, 1), square(1 - age) * ramp(0, 0.01f, age)});
    }
    return vapour;
  }

  int count;
  float life;
  Vec3f mouth;          // The radii within which puffs start.
  Vec3f rise;           // How far a puff goes at an even pace,
  Vec3f blown;          // and how much farther as it gathers speed.
  Vec2f radii;          // At its birth and its death.
  float softness;       // As a share of the larger.
  float gathering = 0;  // How far it is drawn toward the middle of the mouth.
};

VolumeLook smoke(Rgb albedo, float extinction, float anisotropy) {
  return {.absorption = (Rgb::gray(1) - albedo) * extinction,
          .scattering = albedo * extinction,
          .anisotropy = anisotropy};
}

}  // namespace

Vec3f cloud_base(const CityPlan& plan, double time) {
  const Vec3f ground = plan.on_ground(stage().point({190, 0, -900}));
  return ground + Vec3f{0, 75, 0} + cloud_drift(time);
}

std::vector<Effect> effects_at(const CityPlan& plan, double time) {
  const Vec3f wind = stage().axes * Vec3f{1, 0, -0.3f};
  const Plume steam = {140, 7, {}, {0, 11, 0}, wind * 2.5f - Vec3f{0, 2, 0}, {0.5f, 2.3f}, 0.05f};
  const Plume flare = {80, 5, {}, {0, 7, 0}, wind * 2.5f - Vec3f{0, 1, 0}, {0.14f, 1.3f}, 0.12f};
  const Plume flames = {
      160, 0.8f, {0.42f, 0.03f, 0.14f}, {0, 0.6f, 0}, {0, 0.6f, 0}, {0.13f, 0.04f}, 0.7f, 0.8f};
  const Plume pipes = {60, 40, {2.4f, 0.2f, 3.6f}, {0, 0.6f, 0}, {}, {1, 1}, 0.9f};
  return {
      {cloud(plan, time), 0.8},
      {steam.at(time, "steam", stage().point(kFunnel), smoke(Rgb::gray(0.99f), 7, 0.3f)), 0.08},
      {flare.at(time, "red smoke", stage().point(kFlares[0]), smoke({0.98f, 0.45f, 0.5f}, 7, 0.3f)),
       0.035},
      {flare.at(time, "blue smoke", stage().point(kFlares[1]), smoke({0.4f, 0.8f, 0.98f}, 7, 0.3f)),
       0.035},
      {flames.at(time, "fire", tavern().point(kHearth + Vec3f{0, 0.2f, 0}),
                 {.absorption = Rgb::gray(2), .emission = Rgb::gray(35)}),
       0.01},
      {pipes.at(time, "pipe smoke", tavern().point({5, 1.7f, 5.2f}),
                smoke({0.85f, 0.87f, 0.9f}, 0.1f, 0.4f)),
       0.04}};
}

}  // namespace ferry::harbor
