#include "harbor/port/cargo.h"

#include "harbor/modelling/noise.h"
#include "harbor/port/vessels.h"

namespace ferry::harbor {
namespace {

constexpr Vec3f kContainer = {12.2f, 2.59f, 2.44f};
constexpr Look kCranePaint = {Finish::kSteel, {0.72f, 0.13f, 0.06f}};
constexpr auto kLines = std::to_array<Rgb>({{0.5f, 0.08f, 0.05f},
                                            {0.05f, 0.18f, 0.45f},
                                            {0.8f, 0.33f, 0.05f},
                                            {0.08f, 0.34f, 0.24f},
                                            {0.75f, 0.75f, 0.72f},
                                            {0.2f, 0.48f, 0.62f},
                                            {0.75f, 0.58f, 0.1f}});

// Corrugated, and dented by use.
void add_panel(Model& model, const Frame& frame, float width, const Look& look, uint64_t seed) {
  const int ribs = static_cast<int>(width / 0.4f);
  model.sheet(
      look, frame, ribs * (model.detail() < 4 ? 2 : 4), 2,
      [&](float s, float t) {
        const float fold = clamp(2 * cosine(s * ribs + 0.125f), -1.0f, 1.0f);
        const float dent = t == 0.5f ? fractal_noise(s * width, 0, 2, seed) : 0;
        const Vec3f point = {mix(0.12f, width - 0.12f, s), mix(0.12f, kContainer.y - 0.12f, t),
                             0.04f + 0.03f * fold + 0.04f * dent};
        return SheetPoint{point, {point.x, point.y}};
      },
      Shading::kFlat);
}

// `exposed` says which of the two long sides can be seen.
void add_container(Model& model, const Frame& frame, std::array<bool, 2> exposed, Random& random) {
  const Look look = {Finish::kSteel, pick(kLines, random), random.below(6)};
  model.box(look, frame, {}, kContainer);
  const uint64_t seed = random.bits();
  if (model.detail() < 3) return;
  Frame wall = frame.moved({0, 0, kContainer.z});
  for (int side = 0; side < 4; ++side) {
    const float width = side % 2 ? kContainer.z : kContainer.x;
    if (side % 2 || exposed[side / 2]) add_panel(model, wall, width, look, seed + side);
    wall = wall.around_corner(width);
  }
}

// A lattice girder along +z, hanging from the frame.
void add_truss(Model& model, const Frame& frame, float reach) {
  const int bays = static_cast<int>(reach / (model.detail() == 0 ? 9.0f : 3.0f));
  for (const float x : {-1.5f, 1.5f}) {
    for (const float y : {-2.6f, 0.0f})
      model.pole(kWhitePaint, frame, {x, y, 0}, {x, y, reach}, 0.26f, 0.26f);
    for (int bay = 0; bay < bays; ++bay) {
      const Vec3f from = {x, bay % 2 ? 0 : -2.6f, reach * bay / bays};
      const Vec3f to = {x, -2.6f - from.y, reach * (bay + 1) / bays};
      model.rope(kWhitePaint, frame, from, to, 0.16f);
      if (model.detail() > 1) model.rope(kWhitePaint, frame, from, {-x, from.y, to.z}, 0.09f);
    }
  }
}

}  // namespace

void add_container_stack(Model& model, const Frame& frame, int rows, int max_tiers, uint64_t seed) {
  const auto tiers = [&](int row) {
    return row < 0 || row >= rows ? 0
                                  : 1 + static_cast<int>(std::sqrt(roll(seed, row)) * max_tiers);
  };
  Random random(seed);
  for (int row = 0; row < rows; ++row) {
    for (int tier = 0; tier < tiers(row); ++tier) {
      const Vec3f slot = {random.uniform(0, 0.1f), tier * kContainerPitch.y,
                          row * kContainerPitch.z};
      add_container(model, frame.moved(slot), {tier >= tiers(row + 1), tier >= tiers(row - 1)},
                    random);
    }
  }
}

void add_gantry_crane(Model& model, const Frame& frame, bool boom_raised) {
  constexpr float kGirder = 27;
  const Vec3f apex = {0, 42, 5};
  for (const float x : {-6.5f, 6.5f}) {
    for (const float z : {-6.0f, 6.0f}) {
      model.box(kCranePaint, frame, {x - 0.6f, 1, z - 0.6f}, {x + 0.6f, kGirder + 0.9f, z + 0.6f});
      model.box(kIron, frame, {x - 2, 0, z - 0.4f}, {x + 2, 1.1f, z + 0.4f});
      model.pole(kCranePaint, frame, {x, kGirder, z}, apex, 0.4f, 0.3f);
    }
    for (const float y : {12.0f, kGirder})
      model.box(kCranePaint, frame, {x - 0.5f, y - 0.6f, -6}, {x + 0.5f, y + 0.6f, 6});
    model.pole(kCranePaint, frame, {x, 12, -6}, {x, kGirder, 6}, 0.35f, 0.35f);
  }
  for (const float z : {-6.0f, 6.0f}) {
    for (const float y : {3.0f, kGirder})
      model.box(kCranePaint, frame, {-6.5f, y - 0.7f, z - 0.5f}, {6.5f, y + 0.7f, z + 0.5f});
  }
  for (const float x : {-4.0f, 4.0f}) {
    for (const float z : {-6.0f, 6.0f})
      model.add(Fixture{Fixture::Kind::kWorkLight, frame.point({x, kGirder - 1, z}),
                        frame.point({2.5f * x, 0, 2.5f * z})});
  }
  add_truss(model, frame.moved({0, kGirder - 0.5f, -17}), 24);
  const Frame boom = frame.moved({0, kGirder - 0.5f, 7}).rolled(boom_raised ? -0.17f : 0);
  add_truss(model, boom, 30);
  for (const float reach : {14.0f, 28.0f})
    model.rope(kIron, {}, frame.point(apex), boom.point({0, 0, reach}), 0.08f);
  model.rope(kIron, frame, apex, {0, kGirder, -16}, 0.08f);
  add_deckhouse(model, frame.moved({0, kGirder, -11}), {5.5f, 3.4f, 8},
                {Finish::kSteel, Rgb::gray(0.85f)});
  const float trolley = boom_raised ? 0 : 18;
  add_deckhouse(model, frame.moved({0, kGirder - 5.5f, trolley - 3}), {2.2f, 2.3f, 2.6f},
                kCranePaint);
  for (const float x : {-3.0f, 3.0f})
    model.rope(kIron, frame, {x / 3, kGirder - 3, trolley}, {x, 18, trolley}, 0.04f);
  model.box({Finish::kSteel, kLines[6]}, frame, {-6, 17.5f, trolley - 1.2f},
            {6, 18, trolley + 1.2f});
}

void add_goods(Model& model, const Frame& frame, uint64_t seed) {
  Random random(seed);
  for (int i = 0; i < 4; ++i) {
    const Frame spot = frame.moved({1.15f * i, 0, random.uniform(-0.6f, 0.6f)});
    const Frame turned = spot.turned(random.uniform(-0.04f, 0.04f));
    if (random.chance(0.5f)) {
      model.lathe(
          kTimber, turned,
          {{0.3f, 0}, {0.39f, 0.3f}, {0.39f, 0.65f}, {0.3f, 0.95f}, {0.28f, 0.92f}, {0.01f, 0.92f}},
          9);
      continue;
    }
    model.box(kTimber, turned, {-0.5f, 0, -0.5f}, {0.5f, 0.85f, 0.5f});
    if (random.chance(0.5f))
      model.box(kTimber, turned.turned(0.05f), {-0.4f, 0.85f, -0.4f}, {0.4f, 1.5f, 0.4f});
  }
}

}  // namespace ferry::harbor
