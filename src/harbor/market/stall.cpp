#include "harbor/market/hall.h"
#include "harbor/modelling/noise.h"
#include "harbor/port/cargo.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

constexpr auto kProduce = std::to_array<Rgb>({{0.85f, 0.3f, 0.02f},
                                              {0.62f, 0.03f, 0.02f},
                                              {0.85f, 0.68f, 0.05f},
                                              {0.25f, 0.48f, 0.05f},
                                              {0.2f, 0.04f, 0.2f},
                                              {0.8f, 0.62f, 0.36f}});
constexpr auto kAwnings = std::to_array<Rgb>(
    {{0.8f, 0.12f, 0.08f}, {0.1f, 0.35f, 0.7f}, {0.12f, 0.52f, 0.3f}, {0.95f, 0.65f, 0.12f}});

void add_tray(Model& model, const Frame& frame, Random& random) {
  const Look fruit = {Finish::kGloss, pick(kProduce, random)};
  model.box(kTimber, frame, {0, 0, 0}, {0.95f, 0.14f, 0.95f});
  model.box(fruit, frame, {0.05f, 0.1f, 0.05f}, {0.9f, 0.17f, 0.9f});
  const int side = model.by_detail({0, 0, 2, 3, 4});
  const uint64_t seed = random.bits();
  for (int i = 0; i < side * side; ++i) {
    const int row = i / side;
    const Vec3f center = Vec3f{i % side + 0.5f, 0, row + 0.5f} * (0.95f / side);
    const float radius = (0.12f + 0.04f * roll(seed, i)) * 3 / side;
    model.lathe(fruit, frame.moved(center + Vec3f{0, 0.17f, 0}).scaled(radius),
                {{1, 0}, {0.8f, 0.7f}, {0.02f, 1.05f}}, model.by_detail({0, 0, 6, 6, 9}));
  }
}

}  // namespace

void add_stall(Model& model, const Frame& frame, uint64_t seed) {
  Random random(seed);
  const Look cloth = {Finish::kCanvas, pick(kAwnings, random)};
  model.box({Finish::kPlanks, {0.96f, 0.86f, 0.7f}, random.below(3)}, frame, {-2, 0, 0.3f},
            {2, 0.8f, 1.3f});
  const int stripes = model.by_detail({1, 3, 9, 9, 9});
  for (int stripe = 0; stripe < stripes; ++stripe) {
    const Look look = stripe % 2 ? Look{Finish::kCanvas, Rgb::gray(0.95f)} : cloth;
    model.sheet(
        look, frame, 1, model.detail() == 0 ? 2 : 6,
        [&](float s, float t) {
          const float x = mix(-2.3f, 2.3f, (stripe + s) / stripes);
          const float z = clamp(3 * (1 - 2 * t), -2.0f, 2.0f) * 0.8f;
          const float y = 3.2f - 0.6f * std::abs(z) + 0.1f * z * z - (t == 0 || t == 1 ? 0.25f : 0);
          return SheetPoint{{x, y, z}, {x, 4 * t}};
        },
        Shading::kFlat);
  }
  place_person(model, frame.moved({random.uniform(-1.5f, 1.5f), 0, -0.3f}), random);
  if (model.detail() == 0) return;
  for (int i = 0; i < 4; ++i) {
    const Vec3f foot = {i & 1 ? 2.2f : -2.2f, 0, i & 2 ? 1.4f : -1.4f};
    model.rope(kIronwork, frame, foot, foot + Vec3f{0, 2.55f, 0}, 0.04f);
    add_tray(model, frame.moved({i - 1.98f, 1.08f, 0.4f}).rolled(0.05f), random);
  }
  if (model.detail() > 2 && random.chance(0.4f))
    add_goods(model, frame.moved({-1.5f, 0, -1.3f}).scaled(0.7f), seed);
}

}  // namespace ferry::harbor
