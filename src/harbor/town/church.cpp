#include "harbor/town/buildings.h"

namespace ferry::harbor {
namespace {

constexpr Look kGilding = {Finish::kGloss, {0.85f, 0.55f, 0.12f}};

void add_walls(Model& model, const Frame& center, Vec2f size, const FacadeStyle& style) {
  Frame wall = center.moved({-size.x / 2, 0, size.y / 2});
  for (int side = 0; side < 4; ++side) {
    const float width = side % 2 ? size.y : size.x;
    add_facade(model, wall, width, style, side);
    wall = wall.around_corner(width);
  }
}

// A ring of columns between two cornices, of unit radius.
void add_colonnade(Model& model, const Frame& frame, int columns, float height) {
  const int sides = model.by_detail({8, 12, 16, 24, 32});
  model.lathe(kLimestone, frame, {{0.72f, 0}, {0.72f, height}}, sides);
  for (const float y : {0.0f, height}) {
    model.lathe(kWhitePaint, frame.moved({0, y, 0}),
                {{0.7f, -0.06f}, {1, -0.06f}, {1.08f, 0.05f}, {0.1f, 0.08f}}, sides,
                Shading::kFlat);
  }
  for (int i = 0; i < columns; ++i) {
    const Frame spoke = frame.turned(static_cast<float>(i) / columns);
    model.pole(kWhitePaint, spoke, {0, 0, 0.92f}, {0, height, 0.92f}, 0.06f, 0.05f);
    model.box({Finish::kGlass, Rgb::gray(0.02f)}, spoke.turned(0.5f / columns),
              {-0.08f, height * 0.2f, 0.6f}, {0.08f, height * 0.8f, 0.73f});
  }
}

// Of unit radius, and 1.2 high.
void add_cupola(Model& model, const Frame& frame) {
  const auto shell = [](float turns, float t) {
    const float radius = cosine(t * 0.245f);
    return Vec3f{radius * sine(turns), 1.2f * sine(t * 0.245f), radius * cosine(turns)};
  };
  constexpr int kRibs = 12;
  const int steps = model.by_detail({1, 1, 4, 8, 12});
  model.sheet(kVerdigris, frame, kRibs * steps, 4 + 2 * steps, [&](float s, float t) {
    const float rib = square(square(square(cosine(s * kRibs / 2))));
    return SheetPoint{shell(s, t) * (0.94f + 0.04f * rib), {s * 36, t * 9}};
  });
}

void add_finial(Model& model, const Frame& frame) {
  model.ball(kGilding, frame, {0, 0.3f, 0}, 0.45f);
  model.box(kGilding, frame, {-0.08f, 0, -0.08f}, {0.08f, 3, 0.08f});
  model.box(kGilding, frame, {-0.7f, 2, -0.07f}, {0.7f, 2.16f, 0.07f});
}

void add_clock(Model& model, const Frame& frame) {
  const Frame dial = frame.rolled(0.25f);
  model.lathe(kIron, dial, {{1.5f, 0}, {1.5f, 0.1f}, {0.01f, 0.1f}}, 16, Shading::kFlat);
  model.lathe(kWhitePaint, dial, {{1.3f, 0.12f}, {0.01f, 0.12f}}, 16, Shading::kFlat);
  model.box(kIron, dial.turned(0.45f), {-0.07f, 0.1f, 0}, {0.07f, 0.16f, 1.15f});
  model.box(kIron, dial.turned(0.92f), {-0.09f, 0.1f, 0}, {0.09f, 0.17f, 0.8f});
}

}  // namespace

void add_tower(Model& model, const Frame& frame, float height, uint64_t seed) {
  constexpr float kSide = 6.4f;
  Random random(seed);
  const Look masonry = random.chance(0.5f) ? kLimestone : Look{Finish::kBrick};
  const FacadeStyle shaft = {
      .wall = masonry, .floors = 4, .storey = (height - 4) / 4, .bay = kSide, .window = {0.7f, 2}};
  add_walls(model, frame, {kSide, kSide}, shaft);

  const Frame stage = frame.moved({0, shaft.height(), 0});
  model.box(masonry, stage, {-3.3f, 0, -3.3f}, {3.3f, 3.5f, 3.3f});
  const Frame belfry = frame.moved({0, height, 0});
  for (int side = 0; side < 4; ++side) {
    if (model.detail() > 0) add_clock(model, stage.turned(side / 4.0f).moved({0, 1.7f, 3.3f}));
    model.box(masonry, belfry.turned(side / 4.0f), {1.9f, 0, 1.9f}, {3, 5.5f, 3});
    model.pole(kWhitePaint, belfry.turned(side / 4.0f), {0, 0, 2.7f}, {0, 4.6f, 2.7f}, 0.25f, 0.2f);
  }
  model.box(kWhitePaint, belfry, {-3.7f, -0.1f, -3.7f}, {3.7f, 0.35f, 3.7f});
  model.box(masonry, belfry, {-2.95f, 4.5f, -2.95f}, {2.95f, 5.5f, 2.95f});
  model.box(kWhitePaint, belfry, {-3.5f, 5.5f, -3.5f}, {3.5f, 6, 3.5f});
  model.lathe(kIron, belfry, {{1.1f, 1.8f}, {0.7f, 2.4f}, {0.6f, 3.3f}, {0.1f, 3.7f}, {0.1f, 4.5f}},
              8);

  model.add(Fixture{Fixture::Kind::kBeacon, belfry.point({0, 1.2f, 0})});
  for (const float side : {0.0f, 0.75f}) {
    const Frame face = belfry.turned(side);
    model.add(Fixture{Fixture::Kind::kFloodlight, face.point({0, -20, 11}), face.point({0, 2, 3})});
  }

  const Frame top = belfry.moved({0, 6, 0});
  if (random.chance(0.5f)) {
    model.lathe(kVerdigris, top, {{3.6f, 0}, {2.2f, 1.8f}, {0.1f, 13}}, 8, Shading::kFlat);
    add_finial(model, top.moved({0, 13, 0}));
  } else {
    add_colonnade(model, top.scaled(2.5f), 8, 1.4f);
    add_cupola(model, top.moved({0, 3.6f, 0}).scaled(2.6f));
    add_finial(model, top.moved({0, 6.5f, 0}));
  }
}

void add_church(Model& model, const Frame& frame, uint64_t seed) {
  Random random(seed);
  const Vec2f size = {18, 28};
  const FacadeStyle nave = {
      .wall = kLimestone, .floors = 2, .storey = 11, .bay = 5.5f, .window = {2, 6}};
  add_walls(model, frame, size, nave);
  const Frame eaves = frame.moved({size.x / 2, nave.height(), size.y / 2}).turned(0.25f);
  add_roof(model, eaves, {size.y, size.x, 4.5f, random_tiles(random), kLimestone});
  for (const float x : {-8.4f, -3.0f, 3.0f, 8.4f}) {
    const Vec3f foot = {x, -kFooting, size.y / 2 + 0.3f};
    model.pole(kWhitePaint, frame, foot, {x, nave.height(), foot.z}, 0.7f, 0.55f);
  }

  const Frame drum = frame.moved({0, nave.height() + 4.5f, -2});
  model.lathe(kLimestone, drum, {{8.6f, -5}, {8.6f, 0}, {1, 0}}, 8, Shading::kFlat);
  add_colonnade(model, drum.scaled(8), 16, 0.95f);
  add_cupola(model, drum.moved({0, 8, 0}).scaled(8));
  const Frame lantern = drum.moved({0, 17, 0});
  add_colonnade(model, lantern.scaled(1.7f), 8, 1.8f);
  add_cupola(model, lantern.moved({0, 3.1f, 0}).scaled(1.7f));
  add_finial(model, lantern.moved({0, 5, 0}));
  for (const float x : {-13.0f, 7.0f})
    model.add(Fixture{Fixture::Kind::kFloodlight, drum.point({x, -1, 19}), drum.point({0, 9, 0})});
  model.add(Fixture{Fixture::Kind::kFloodlight, frame.point({0, 3, 24}), frame.point({0, 20, 14})});
  add_tower(model, frame.moved({13, 0, 10}), random.uniform(34, 42), seed);
}

}  // namespace ferry::harbor
