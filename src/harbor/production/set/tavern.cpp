#include "harbor/production/set/furniture.h"
#include "harbor/production/set/set.h"
#include "harbor/town/buildings.h"

namespace ferry::harbor {
namespace {

constexpr Look kWalls = {Finish::kPlaster, {0.85f, 0.74f, 0.56f}};
constexpr Look kChimney = {Finish::kBrick, {0.6f, 0.32f, 0.22f}};
constexpr float kWall = 0.25f;
constexpr float kWidth = kTavernSize.x;
constexpr float kHeight = kTavernSize.y;
constexpr float kDepth = kTavernSize.z;
constexpr int kBays = 5;
constexpr float kBay = kDepth / kBays;

// One bay of the sunny wall: a window with no glass, and flowers on its sill.
void add_window(Scenery& scenery, const Frame& bay, Plant flowers) {
  constexpr float kSill = 0.95f;
  constexpr float kLintel = 2.6f;
  constexpr float kPier = 0.55f;
  Model& model = scenery.model;
  model.box(kWalls, bay, {0, 0, 0}, {kWall, kSill, kBay});
  model.box(kWalls, bay, {0, kLintel, 0}, {kWall, kHeight, kBay});
  for (const float z : {0.0f, kBay - kPier})
    model.box(kWalls, bay, {0, kSill, z}, {kWall, kLintel, z + kPier});
  for (int bar = 0; bar <= 3; ++bar) {
    const float y = mix(kSill, kLintel, bar / 3.0f);
    const float z = mix(kPier, kBay - kPier, bar / 3.0f);
    model.box(kOak, bay, {0.1f, y - 0.025f, kPier}, {0.15f, y + 0.025f, kBay - kPier});
    model.box(kOak, bay, {0.09f, kSill, z - 0.025f}, {0.16f, kLintel, z + 0.025f});
  }
  model.box(kOak, bay, {-0.24f, kSill - 0.18f, kPier}, {0.02f, kSill + 0.02f, kBay - kPier});
  for (int i = 0; i < 5; ++i) {
    const Frame spot = bay.moved({-0.11f, kSill, kPier + 0.15f + 0.25f * i}).turned(0.382f * i);
    scenery.plantings.push_back({i % 2 == 0 ? flowers : Plant::kFern, spot.scaled(0.7f)});
  }
}

void add_shell(Scenery& scenery) {
  Model& model = scenery.model;
  const Frame room = tavern();
  for (const float y : {0.0f, kHeight}) {
    model.sheet(kTimber, room, 1, 1, [&](float s, float t) {
      return SheetPoint{{s * kWidth, y, (1 - t) * kDepth}, {t * kDepth, s * kWidth}};
    });
  }
  model.box(kWalls, room, {-kWall, -0.1f, 0}, {0, kHeight, kDepth});
  for (const float z : {-kWall, kDepth})
    model.box(kWalls, room, {-kWall, -0.1f, z}, {kWidth + kWall, kHeight, z + kWall});
  model.box(kOak, room, {4, 0, kDepth - 0.05f}, {5.2f, 2, kDepth + kWall + 0.05f});
  model.box(kOak, room, {0, 0, 0}, {kWidth, 0.8f, 0.04f});
  add_roof(model, room.moved({kWidth + kWall, kHeight, kDepth + kWall}).turned(0.25f),
           {kDepth + 2 * kWall,
            kWidth + 2 * kWall,
            2.6f,
            {Finish::kRoofTiles, {0.68f, 0.27f, 0.13f}},
            kWalls});
  for (int bay = 0; bay < kBays; ++bay) {
    const float z = bay * kBay;
    add_window(scenery, room.moved({kWidth, 0, z}),
               bay % 2 == 0 ? Plant::kPoppies : Plant::kDaisies);
    model.box(kOak, room, {0, kHeight - 0.28f, z - 0.11f}, {kWidth, kHeight, z + 0.11f});
    for (const float side : {-1.0f, 1.0f}) {
      const Frame post = room.moved({kWidth / 2 * (1 + side), 0, z});
      model.box(kOak, post, {-0.14f, 0, -0.1f}, {0.14f, kHeight - 0.01f, 0.1f});
      model.box(kOak, post.moved({0, kHeight - 1, 0}).leaned(side / 8), {-0.06f, 0, -0.07f},
                {0.06f, 1.2f, 0.07f});
    }
    if (bay > 0)
      add_bunting(model, room, {0.2f, kHeight - 0.2f, z}, {kWidth - 0.2f, kHeight - 0.2f, z - 1.2f},
                  0.22f);
  }
}

void add_candle(Model& model, const Frame& frame) {
  model.lathe(kBrass, frame, {{0.05f, 0}, {0.012f, 0.02f}, {0.012f, 0.05f}, {0.03f, 0.06f}}, 10);
  model.lathe(kWhitePaint, frame, {{0.016f, 0.06f}, {0.016f, 0.17f}, {0, 0.172f}}, 10);
  model.add(Bulb{frame.point({0, 0.195f, 0}), 0.014f});
}

void add_wheel(Model& model, const Frame& hub) {
  model.lathe(kOak, hub,
              {{0.3f, 0}, {0.3f, -0.04f}, {0.37f, -0.04f}, {0.37f, 0.03f}, {0.3f, 0.03f}}, 24,
              Shading::kFlat);
  model.ball(kBrass, hub, {}, 0.08f);
  for (int spoke = 0; spoke < 8; ++spoke)
    model.pole(kOak, hub.turned(spoke / 8.0f), {}, {0.5f, 0, 0}, 0.018f, 0.026f);
}

void add_fireplace(Model& model) {
  const Frame hearth = tavern().moved({kHearth.x, 0, 0});
  model.box(kLimestone, hearth, {-1.4f, 0, 0}, {1.4f, kHearth.y, 1.25f});
  model.box({Finish::kBrick, {0.1f, 0.06f, 0.05f}}, hearth, {-0.9f, 0, 0}, {0.9f, 1.5f, 0.08f});
  for (const float x : {-1.25f, 0.85f})
    model.box(kChimney, hearth, {x, 0, 0}, {x + 0.4f, 1.45f, 0.85f});
  model.box(kOak, hearth, {-1.4f, 1.45f, 0}, {1.4f, 1.62f, 1});
  model.box(kChimney, hearth, {-1.05f, 1.62f, -0.3f}, {1.05f, kHeight + 3.4f, 0.7f});
  add_wheel(model, hearth.moved({0, 2.25f, 0.76f}).rolled(0.25f));
  for (const float x : {-1.15f, -0.85f, 1.05f}) add_candle(model, hearth.moved({x, 1.62f, 0.86f}));
  for (int log = 0; log < 5; ++log) {
    model.pole({Finish::kMatte, {0.04f, 0.025f, 0.02f}},
               tavern().moved(kHearth).turned(0.04f * (log - 2)),
               {-0.5f, 0.05f + 0.04f * (log % 2), 0.08f * (log - 2)},
               {0.5f, 0.05f + 0.05f * (log % 3), 0.08f * (log - 2)}, 0.06f, 0.05f);
  }
}

// Shelves of bottles on one side of the fire, and casks on the other.
void add_stores(Model& model, Random& random) {
  constexpr std::array<Rgb, 4> kGlass = {
      {{0.02f, 0.2f, 0.05f}, {0.35f, 0.12f, 0.02f}, {0.03f, 0.12f, 0.3f}, {0.7f, 0.62f, 0.5f}}};
  const Frame room = tavern();
  for (const float y : {1.0f, 1.55f, 2.1f}) {
    model.box(kOak, room, {0.3f, y - 0.05f, 0}, {2.7f, y, 0.3f});
    for (int i = 0; i < 12; ++i) {
      const Frame bottle =
          room.moved({0.42f + 0.195f * i, y, 0.16f}).scaled(random.uniform(0.75f, 1.25f));
      model.lathe({Finish::kEye, pick(kGlass, random)}, bottle,
                  {{0.055f, 0}, {0.058f, 0.16f}, {0.045f, 0.2f}, {0.018f, 0.24f}, {0.018f, 0.32f}},
                  model.by_detail({5, 6, 8, 10, 12}));
    }
  }
  for (int tier = 0; tier < 3; ++tier) {
    for (int i = 0; i < 3 - tier; ++i)
      add_barrel(
          model,
          room.moved({6.4f + 0.86f * i + 0.43f * tier, 0.42f + 0.73f * tier, 0.05f}).rolled(0.25f));
  }
}

void add_table(Model& model, const Frame& frame, Random& random) {
  constexpr float kTop = 0.44f;
  const int sides = model.by_detail({10, 14, 20, 28, 40});
  add_barrel(model, frame.scaled(kTop - 0.04f));
  model.lathe(kOak, frame, {{0, kTop - 0.05f}, {0.6f, kTop - 0.05f}, {0.6f, kTop}}, sides,
              Shading::kFlat);
  model.sheet(kTimber, frame, sides, 1, [&](float s, float t) {
    const Vec2f at = Vec2f{sine(s + 0.5f / sides), cosine(s + 0.5f / sides)} * (0.6f * (1 - t));
    return SheetPoint{{at.x, kTop, at.y}, at * 1.5f};
  });
  const Frame top = frame.moved({0, kTop, 0});
  add_candle(model, top);
  for (int i = 0; i < 2; ++i)
    add_tankard(model, top.turned(0.45f * i + random.uniform(0, 0.1f)).moved({0.4f, 0, 0}));
  const Frame plate = top.moved({0.08f, 0, 0.3f});
  model.lathe({Finish::kEye, {0.7f, 0.75f, 0.8f}}, plate, {{0.12f, 0}, {0.19f, 0.02f}, {0, 0.01f}},
              sides);
  model.lathe({Finish::kSkin, {0.9f, 0.62f, 0.12f}}, plate,
              {{0, 0.016f}, {0.12f, 0.016f}, {0.135f, 0.055f}, {0.12f, 0.095f}, {0, 0.1f}}, sides);

  const Frame lantern = frame.moved({0, 2, 0});
  model.rope(kIron, lantern, {0, 0.2f, 0}, {0, kHeight - 2, 0}, 0.008f);
  model.lathe(kBrass, lantern, {{0.22f, 0.06f}, {0.06f, 0.16f}, {0.02f, 0.24f}}, sides);
  model.add(Bulb{lantern.origin, 0.06f});
}

}  // namespace

void add_tavern(Scenery& scenery) {
  Model& model = scenery.model;
  const Model::Object object(model, "tavern");
  Random random(model.id());
  add_shell(scenery);
  add_fireplace(model);
  add_stores(model, random);
  for (const Vec3f table : kTables) add_table(model, tavern().moved(table), random);
}

}  // namespace ferry::harbor
