#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/port/cargo.h"
#include "harbor/port/vessels.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

constexpr float kQuayDepth = 9;
constexpr float kLevel = CityPlan::kQuayLevel;

// The water that the waterfront shot looks across. What floats there is placed by hand.
constexpr District kRoadstead = {{-1, 1}, {2, 3}};

struct Mooring {
  Vec3f position;
  float heading;
  Craft craft;
  bool under_way;
};
constexpr auto kMoorings = std::to_array<Mooring>({
    {{47, 0, 76}, 0.56f, Craft::kTallShip, true},
    {{1, 0, 84}, 0.55f, Craft::kSloop, true},
    {{19, 0, 62}, 0.52f, Craft::kFishingBoat, false},
    {{4, 0, 119}, 0.6f, Craft::kFishingBoat, true},
    {{14, 0, 128}, 0.4f, Craft::kDinghy, false},
    {{20, 0, 100}, 0.54f, Craft::kDinghy, false},
    {{58, 0, 118}, 0.5f, Craft::kFishingBoat, false},
    {{34, 0, 116}, 0.57f, Craft::kFishingBoat, false},
    {{84, 0, 90}, 0.53f, Craft::kSloop, false},
    {{72, 0, 56}, 0.55f, Craft::kFishingBoat, false},
    {{70, 0, 130}, 0.55f, Craft::kSloop, false},
    {{-14, 0, 64}, 0.55f, Craft::kFishingBoat, false},
    {{-34, 0, 80}, 0.5f, Craft::kSloop, false},
    {{-30, 0, 118}, 0.58f, Craft::kFishingBoat, false},
    {{-40, 0, 134}, 0.52f, Craft::kSloop, true},
});

void add_moorings(Model& model, const Lot& lot) {
  for (size_t i = 0; i < kMoorings.size(); ++i) {
    const Mooring& mooring = kMoorings[i];
    const Vec3f cell = mooring.position / kLotSide;
    if (lot.cell != Cell{static_cast<int>(std::floor(cell.x)), static_cast<int>(cell.z)}) continue;
    add_craft(model, Frame::at(mooring.position).turned(mooring.heading), mooring.craft,
              mooring.under_way, hash_of(lot.plan.seed(), i));
  }
}

void add_boat(Model& model, const Frame& frame, bool under_way, uint64_t seed) {
  constexpr std::array kBoats = {Craft::kDinghy, Craft::kFishingBoat, Craft::kFishingBoat,
                                 Craft::kSloop, Craft::kSloop};
  add_craft(model, frame, kBoats[seed % kBoats.size()], under_way, seed);
}

void add_pier(Model& model, const Frame& root, float reach, Random& random) {
  const Frame along = root.turned(-0.25f);
  model.box(kTimber, along, {0, 1, -1.2f}, {reach, 1.2f, 1.2f});
  for (float x = 2; x < reach + 1; x += 4.4f) {
    for (const float side : {-1.0f, 1.0f}) {
      model.pole(kTimber, along, {x, -1, side * 1.3f}, {x, 1.9f, side * 1.3f}, 0.16f, 0.14f);
      const uint64_t seed = random.bits();
      if (x + 2 > reach || roll(seed) > (model.detail() == 0 ? 0.2f : 0.75f)) continue;
      const Frame berth =
          root.moved({side * 7, 0, x + 2.2f}).turned(0.25f + side * 0.25f + 0.02f * roll(seed, 1));
      add_boat(model, berth, false, seed);
    }
  }
  place_person(model, along.moved({reach - 1, 1.2f, 0}), random);
}

void add_promenade(Model& model, const Frame& quay, Random& random) {
  for (float x = 3; x < kLotSide; x += 12) {
    place_lamp(model, quay.moved({x, 0, kQuayDepth - 1.6f}));
    model.lathe(kIron, quay.moved({x + 4, 0, kQuayDepth - 0.6f}),
                {{0.2f, 0}, {0.15f, 0.45f}, {0.26f, 0.55f}, {0.01f, 0.66f}},
                model.by_detail({4, 6, 8, 10, 12}));
    const Frame spot = quay.moved({x + 6, 0, 3});
    if (random.chance(0.4f)) model.place(Prop::kPlaneTree, spot.turned(x / 7).scaled(0.85f));
    const uint64_t seed = random.bits();
    if (model.detail() > 0 && roll(seed) < 0.5f) add_goods(model, spot.moved({-4, 0, 3}), seed);
  }
  for (int i = 0; i < 22; ++i) {
    const Vec3f spot = {random.uniform(0, kLotSide), 0, random.uniform(0, kQuayDepth - 1)};
    place_person(model, quay.moved(spot), random);
  }
}

void add_gulls(Model& model, const Lot& lot) {
  Random random(~lot.seed());
  for (int i = 0; i < 5; ++i) {
    const Vec3f spot = {random.uniform(0, kLotSide), random.uniform(12, 40),
                        random.uniform(0, kLotSide)};
    const Frame heading = lot.frame(0).moved(spot).turned(random.uniform());
    model.place(Prop::kGull, heading.rolled(random.uniform(-0.08f, 0.08f)));
  }
}

}  // namespace

void add_paving(Model& model, const Look& paving, const Frame& top, Vec2f lower, Vec2f upper) {
  const uint64_t seed = model.id();
  model.relief(paving, top, {upper.x - lower.x, upper.y - lower.y}, [=](float s, float t) {
    const Vec2f at = {mix(lower.x, upper.x, s), mix(upper.y, lower.y, t)};
    const float edge =
        min(min(at.x - lower.x, upper.x - at.x), min(at.y - lower.y, upper.y - at.y));
    const float settled =
        (fractal_noise(at.x * 0.9f, at.y * 0.9f, 3, seed) - 0.5f) * ramp(0, 0.5f, edge);
    return SheetPoint{{at.x, 0.05f * settled, at.y}, at};
  });
}

void add_footing(Model& model, const Lot& lot, float depth) {
  const Frame top = lot.frame(kLevel);
  model.box({Finish::kAshlar, {0.66f, 0.6f, 0.5f}}, top, {0, -1.3f, 0}, {kLotSide, -0.04f, depth});
  model.box({Finish::kAshlar, {0.13f, 0.15f, 0.08f}}, top, {0, -3, 0},
            {kLotSide, -1.3f, depth + 0.05f});
}

void add_mole(Model& model, const Lot& lot, const Look& paving, float depth) {
  add_paving(model, paving, lot.frame(kLevel), {0, 0}, {kLotSide, depth});
  add_footing(model, lot, depth);
  model.box(kLimestone, lot.frame(kLevel), {0, -0.3f, depth - 0.3f},
            {kLotSide, 0.05f, depth + 0.15f});
}

void add_quay(Model& model, const Lot& lot) {
  Random random(lot.seed());
  add_mole(model, lot, kPaving, kQuayDepth);
  add_water(model, lot, kQuayDepth);
  add_promenade(model, lot.frame(kLevel), random);
  add_gulls(model, lot);
  const Frame edge = lot.frame(0).moved({kLotSide / 2, 0, kQuayDepth});
  if (lot.cell.column % 2 == 0) {
    add_pier(model, edge, 29, random);
  } else {
    add_tall_ship(model, edge.moved({-3, 0, 5.2f}), false, random.bits());
    for (const float x : {-14.0f, 9.0f})
      add_boat(model, edge.moved({x, 0, 24 + x / 2}).turned(x / 90), true, random.bits());
  }
}

void add_terminal(Model& model, const Lot& lot) {
  Random random(lot.seed());
  add_mole(model, lot, {Finish::kFlagstones, Rgb::gray(0.55f)}, kLotSide);
  const Frame yard = lot.frame(kLevel);
  for (const float x : {4.0f, 17.5f, 31.0f}) {
    for (const float z : {4.0f, 19.0f}) {
      add_container_stack(model, yard.moved({x, 0, z}), 4, model.detail() == 0 ? 2 : 4,
                          random.bits());
    }
    place_lamp(model, yard.moved({x - 1, 0, 16.5f}).scaled(2));
  }
  add_gantry_crane(model, yard.moved({18, 0, 40}), lot.cell.column % 3 == 2);
}

void add_berth(Model& model, const Lot& lot) {
  add_water(model, lot);
  const Frame middle = lot.frame(0).moved({kLotSide / 2, 0, 9.5f});
  if (lot.cell.column % 3 == 0) add_freighter(model, middle.turned(0.5f), lot.seed());
  for (int i = 0; i < 2; ++i) {
    add_boat(model, middle.moved({20.0f * i - 10, 0, 20 + 10.0f * i}), true,
             hash_of(lot.seed(), i));
  }
}

void add_anchorage(Model& model, const Lot& lot) {
  Random random(lot.seed());
  add_water(model, lot);
  add_gulls(model, lot);
  const Frame middle = lot.frame(0).moved({kLotSide / 2, 0, kLotSide / 2});
  if (kRoadstead.contains(lot.cell)) return add_moorings(model, lot);
  if (random.chance(0.14f)) {
    const Frame heading = middle.turned(random.uniform(0.4f, 0.6f));
    const bool under_sail = random.chance(0.6f);
    return add_tall_ship(model, heading, under_sail, random.bits());
  }
  for (int quarter = 0; quarter < 4; ++quarter) {
    const Vec3f spot =
        middle.turned(quarter / 4.0f).point({random.uniform(6, 18), 0, random.uniform(6, 18)});
    const Frame heading = Frame::at(spot).turned(random.uniform(0.45f, 0.62f));
    const bool under_way = random.chance(0.3f);
    add_boat(model, heading, under_way, random.bits());
  }
}

}  // namespace ferry::harbor
