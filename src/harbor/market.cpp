#include "harbor/cargo.h"
#include "harbor/lots.h"
#include "harbor/noise.h"
#include "harbor/props.h"

// The market hall. Each lot has a length of one barrel vault, which runs along x; walls stand only
// around the whole, so that light bounces from one end of it to the other.
namespace ferry::harbor {
namespace {

constexpr float kSpring = 11;  // The height at which the vaults start.
constexpr float kRise = 13;
constexpr float kBay = 12;
constexpr int kBays = static_cast<int>(kLotSide / kBay);
constexpr float kSkylight = 0.032f;  // Half its width, as a share of the way over the vault.

constexpr Look kWhitewash = {Finish::kLimewash, {0.95f, 0.94f, 0.91f}};
constexpr Look kIronwork = {Finish::kGloss, {0.36f, 0.66f, 0.6f}};
constexpr auto kProduce = std::to_array<Rgb>({{0.85f, 0.3f, 0.02f},
                                              {0.62f, 0.03f, 0.02f},
                                              {0.85f, 0.68f, 0.05f},
                                              {0.25f, 0.48f, 0.05f},
                                              {0.2f, 0.04f, 0.2f},
                                              {0.8f, 0.62f, 0.36f}});
constexpr auto kAwnings = std::to_array<Rgb>(
    {{0.8f, 0.12f, 0.08f}, {0.1f, 0.35f, 0.7f}, {0.12f, 0.52f, 0.3f}, {0.95f, 0.65f, 0.12f}});

// `over` goes from 0 on the south side to 1 on the north, and `drop` is inward from the shell.
Vec3f on_vault(float x, float over, float drop) {
  const auto [s, c] = elementary::sin_cos_turns(mix(0.04f, 0.46f, over));
  const auto [s0, c0] = elementary::sin_cos_turns(0.04f);
  return {x, kSpring + (kRise - drop) * (s - s0) / (1 - s0),
          kLotSide / 2 + (kLotSide / 2 - drop) * c / c0};
}

void add_vault(Model& model, const Frame& floor) {
  for (const Vec2f span : {Vec2f{0, 0.5f - kSkylight}, Vec2f{0.5f + kSkylight, 1}}) {
    model.relief(kWhitewash, floor, {kLotSide, 27}, [=](float s, float t) {
      const float over = mix(span.x, span.y, t);
      const float coffer = min(std::abs(sine(s * 8)), std::abs(sine(t * 4)));
      return SheetPoint{on_vault(s * kLotSide, over, -0.45f * ramp(0.25f, 0.7f, coffer)),
                        {s * kLotSide, over * 58}};
    });
    model.sheet(
        kVerdigris, floor, model.by_detail({1, 1, 48, 96, 96}), model.by_detail({5, 8, 12, 12, 12}),
        [=](float s, float t) {
          // It stops short of the gutters, where it would reach into the next vault.
          const float over = mix(max(span.x, 0.05f), min(span.y, 0.95f), t);
          const float seam = 0.1f * cosine(s * 24);
          return SheetPoint{on_vault(s * kLotSide, over, -0.9f - seam), {s * kLotSide, over * 58}};
        });
  }
  for (float x = 0; x < kLotSide; x += model.detail() == 0 ? 6 : 2) {
    model.rope(kIronwork, floor, on_vault(x, 0.5f - kSkylight, 0), on_vault(x, 0.5f + kSkylight, 0),
               0.09f);
  }
}

// A lattice arch, on the columns that it shares with the next vault.
void add_rib(Model& model, const Frame& floor, float x) {
  const int panels = model.by_detail({6, 16, 24, 36, 36});
  for (int i = 0; i < panels; ++i) {
    const float from = static_cast<float>(i) / panels;
    const float to = (i + 1.0f) / panels;
    for (const float drop : {0.15f, 1.5f}) {
      model.rope(kIronwork, floor, on_vault(x, from, drop), on_vault(x, to, drop), 0.19f);
      if (model.detail() > 0)
        model.rope(kIronwork, floor, on_vault(x, from, drop), on_vault(x, to, 1.65f - drop), 0.06f);
    }
  }
  for (const float z : {0.8f, kLotSide - 0.8f}) {
    model.lathe(kIronwork, floor.moved({x, 0, z}),
                {{0.55f, 0},
                 {0.5f, 1.2f},
                 {0.3f, 1.5f},
                 {0.25f, kSpring - 1},
                 {0.85f, kSpring},
                 {0.1f, kSpring}},
                model.by_detail({4, 6, 8, 12, 12}));
  }
  for (const float over : {0.27f, 0.73f}) {
    const Vec3f hook = on_vault(x, over, 1.5f);
    const Vec3f lamp = {hook.x, 8, hook.z};
    model.rope(kIron, floor, hook, lamp + Vec3f{0, 0.4f, 0}, 0.025f);
    model.add(Bulb{floor.point(lamp), 0.35f});
  }
}

// With a row of tall openings. It runs along the frame's x, and is seen from both sides.
void add_wall(Model& model, const Frame& frame) {
  constexpr float kPitch = 6;
  model.box(kWhitewash, frame, {0, -0.1f, -0.3f}, {kLotSide, 4.5f, 0.3f});
  model.box(kWhitewash, frame, {0, 9.5f, -0.4f}, {kLotSide, kSpring + 0.3f, 0.4f});
  for (float x = 0; x < kLotSide; x += kPitch) {
    model.box(kWhitewash, frame, {x, 0, -0.5f}, {x + 4, 9.6f, 0.5f});
    if (model.detail() < 2) continue;
    model.box(kIronwork, frame, {x + 4.95f, 4.5f, -0.05f}, {x + 5.05f, 9.5f, 0.05f});
    model.box(kIronwork, frame, {x + 4, 7.7f, -0.04f}, {x + kPitch, 7.8f, 0.04f});
  }
}

// Closes the end of a vault, but for a fanlight.
void add_tympanum(Model& model, const Frame& floor, float x) {
  const int spokes = model.by_detail({6, 12, 12, 12, 12});
  model.sheet(kWhitewash, floor, 2 * spokes, 2, [=](float s, float t) {
    const Vec3f rim = on_vault(x, s, -0.5f);
    const Vec3f point = mix(Vec3f{x, kSpring, kLotSide / 2}, rim, mix(0.5f, 1.0f, t));
    return SheetPoint{point, {point.z, point.y}};
  });
  for (int i = 1; i < spokes; ++i) {
    model.rope(kIronwork, floor, {x, kSpring, kLotSide / 2},
               on_vault(x, static_cast<float>(i) / spokes, 2), 0.13f);
  }
}

void add_tray(Model& model, const Frame& frame, Random& random) {
  const Look fruit = {Finish::kGloss, pick(kProduce, random)};
  model.box(kTimber, frame, {0, 0, 0}, {0.95f, 0.14f, 0.95f});
  model.box(fruit, frame, {0.05f, 0.1f, 0.05f}, {0.9f, 0.17f, 0.9f});
  const int side = model.by_detail({0, 0, 0, 2, 3});
  const uint64_t seed = random.bits();
  for (int i = 0; i < side * side; ++i) {
    const int row = i / side;
    const Vec3f center = Vec3f{i % side + 0.5f, 0, row + 0.5f} * (0.95f / side);
    const float radius = (0.12f + 0.04f * roll(seed, i)) * 3 / side;
    model.lathe(fruit, frame.moved(center + Vec3f{0, 0.17f, 0}).scaled(radius),
                {{1, 0}, {0.8f, 0.7f}, {0.02f, 1.05f}}, 6);
  }
}

// Its counter faces +z.
void add_stall(Model& model, const Frame& frame, uint64_t seed) {
  Random random(seed);
  const Look cloth = {Finish::kCanvas, pick(kAwnings, random)};
  model.box({Finish::kPlanks, {0.8f, 0.68f, 0.5f}, random.below(3)}, frame, {-2, 0, 0.3f},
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

void add_trade(Model& model, const Frame& floor, uint64_t seed) {
  Random random(seed);
  const float pitch = model.detail() == 0 ? 16 : 6;
  for (const float z : {6.0f, 18.5f, 29.5f, 42.0f}) {
    const bool faces_south = z == 6.0f || z == 18.5f;
    for (float x = 3.5f; x < kLotSide; x += pitch) {
      add_stall(model, floor.moved({x, 0, z}).turned(faces_south ? 0 : 0.5f), random.bits());
    }
  }
  for (int i = 0; i < 20 + 15 * model.detail(); ++i) {
    const Vec3f spot = {random.uniform(1, kLotSide - 1), 0,
                        12 + 12 * (i % 3) + random.uniform(-3.4f, 3.4f)};
    place_person(model, floor.moved(spot), random);
  }
}

}  // namespace

void add_market(Model& model, const Lot& lot) {
  const District& hall = lot.plan.market();
  const Frame floor = lot.frame(CityPlan::kQuayLevel);
  add_mole(model, lot, {Finish::kFlagstones, {0.97f, 0.93f, 0.88f}}, kLotSide);
  add_vault(model, floor);
  for (int bay = 0; bay < kBays; ++bay) add_rib(model, floor, (bay + 0.5f) * kBay);
  add_trade(model, floor, lot.seed());

  Frame edge = floor.moved({0, 0, kLotSide});
  for (int side = 0; side < 4; ++side) {
    if (!hall.contains(lot.cell.neighbour(side))) {
      add_wall(model, edge);
      if (side % 2) add_tympanum(model, floor, side == 1 ? kLotSide : 0);
    } else if (side == 0) {
      model.box(kWhitewash, edge, {0, kSpring - 0.05f, -1.6f}, {kLotSide, kSpring + 0.6f, 1.6f});
    }
    edge = edge.around_corner(kLotSide);
  }
}

}  // namespace ferry::harbor
