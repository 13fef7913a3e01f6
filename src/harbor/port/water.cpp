#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"

namespace ferry::harbor {
namespace {

// The same all over the harbor, so that one lot's water meets the next.
class Waves {
 public:
  // Without those that vertices `spacing` apart would miss.
  Waves(uint64_t seed, float spacing);

  float height(float x, float z) const;

 private:
  struct Train {
    Vec2f frequency;
    float phase;
    float amplitude;
  };

  std::vector<Train> trains_;
};

Waves::Waves(uint64_t seed, float spacing) {
  constexpr float kSteepness = 0.012f;
  Random random(seed);
  for (float wavelength = 13; wavelength > max(0.5f, 3.5f * spacing); wavelength *= 0.86f) {
    const auto [s, c] = elementary::sin_cos_turns(random.uniform(0.05f, 0.45f));
    trains_.push_back(
        {{c / wavelength, s / wavelength}, random.uniform(), kSteepness * wavelength / (2 * kPi)});
  }
}

float Waves::height(float x, float z) const {
  // Bending the crests keeps the trains from making a regular weave.
  const float bend = 5 * fractal_noise(x / 11, z / 11, 1, 0);
  float sum = 0;
  for (const Train& train : trains_) {
    sum += train.amplitude *
           sine(train.frequency.x * (x + bend) + train.frequency.y * z + train.phase);
  }
  return sum;
}

}  // namespace

void add_water(Model& model, const Lot& lot, float from_z) {
  const Model::Object object(model, "water");
  const Waves waves(lot.plan.seed(), kLotSide / std::sqrt(lot.triangles / 3.0f));
  const Vec3f corner = lot.plan.corner(lot.cell);
  const auto level = [=](float s, float t) {
    return corner + Vec3f{s * kLotSide, 0, mix(kLotSide, from_z, t)};
  };
  model.relief(kSea, {}, {kLotSide, kLotSide - from_z}, [=](float s, float t) {
    const Vec3f point = level(s, t);
    return SheetPoint{{point.x, waves.height(point.x, point.z), point.z}, {point.x, point.z}};
  });
  // Neighbours differ in resolution, and this is what the cracks between them show.
  model.sheet({Finish::kMatte, kSea.tint}, {}, 1, 1, [=](float s, float t) {
    return SheetPoint{level(s, t) - Vec3f{0, 0.5f, 0}, {}};
  });
}

}  // namespace ferry::harbor
