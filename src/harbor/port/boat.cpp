#include "harbor/port/cargo.h"
#include "harbor/port/vessels.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

constexpr auto kLiveries = std::to_array<Rgb>({{0.85f, 0.84f, 0.8f},
                                               {0.05f, 0.25f, 0.55f},
                                               {0.62f, 0.07f, 0.04f},
                                               {0.06f, 0.42f, 0.38f},
                                               {0.85f, 0.55f, 0.08f},
                                               {0.04f, 0.08f, 0.22f}});

Hull random_hull(float length, Random& random) {
  const Rgb color = pick(kLiveries, random);
  const bool is_white = random.chance(0.45f) && color != kLiveries[0];
  const uint32_t variant = random.below(4);
  return {.length = length,
          .beam = 0.7f + length * 0.26f,
          .freeboard = 0.25f + length * 0.075f,
          .sheer = length * 0.06f,
          .bulwark = 0.35f,
          .fullness = 0,
          .sides = {Finish::kPlanks, is_white ? kLiveries[0] : color, variant},
          .stripe = {Finish::kPlanks, is_white ? color : kLiveries[0], variant},
          .deck = kTimber};
}

void fit_out_dinghy(Model& model, const Frame& frame, const Hull& hull) {
  for (const float along : {-0.6f, -0.1f, 0.45f}) {
    const Vec3f rail = hull.rail(along);
    model.box(kTimber, frame, {rail.x - 0.14f, rail.y - 0.14f, -rail.z * 0.95f},
              {rail.x + 0.14f, rail.y - 0.1f, rail.z * 0.95f});
  }
  model.pole(kTimber, frame, {-1.2f, hull.freeboard, 0.3f}, {1.3f, hull.freeboard + 0.1f, 0.1f},
             0.06f, 0.03f);
  model.add(Fixture{Fixture::Kind::kLantern,
                    frame.point({hull.rail(0.45f).x, hull.rail(0.45f).y + 0.05f, 0})});
}

void add_lifebuoy(Model& model, const Frame& frame) {
  model.lathe({Finish::kGloss, {0.85f, 0.16f, 0.03f}}, frame,
              {{0.2f, 0}, {0.27f, -0.06f}, {0.34f, 0}, {0.27f, 0.06f}, {0.2f, 0}}, 14);
}

void fit_out_fishing_boat(Model& model, const Frame& frame, const Hull& hull) {
  const Frame wheelhouse = frame.moved(hull.deck_center(-0.3f));
  add_deckhouse(model, wheelhouse, {2.1f, 2.1f, 1.7f},
                {Finish::kPlanks, kLiveries[0], hull.sides.variant});
  const Vec3f step = hull.deck_center(0.35f);
  const Vec3f truck = step + Vec3f{0, 5.5f, 0};
  model.pole(kWhitePaint, frame, step, truck, 0.08f, 0.05f);
  model.add(Fixture{Fixture::Kind::kLantern, frame.point(truck + Vec3f{0, 0.15f, 0})});
  model.add(Fixture{Fixture::Kind::kDeckLight, frame.point(truck + Vec3f{-0.3f, -0.8f, 0.2f}),
                    frame.point(step)});
  if (model.detail() < 1) return;
  model.pole(kTimber, frame, step + Vec3f{0, 1.2f, 0}, step + Vec3f{-2.6f, 3.8f, 0}, 0.06f, 0.04f);
  for (const float end : {-1.0f, 1.0f})
    model.rope(kRope, frame, truck, hull.rail(end), 0.014f, 0.15f);
  for (const float along : {-0.5f, -0.1f, 0.3f}) {
    for (const float side : {-1.0f, 1.0f}) {
      const Vec3f fender = (hull.rail(along) + Vec3f{0, -0.4f, 0.14f}) * Vec3f{1, 1, side};
      model.ball({Finish::kGloss, {0.85f, 0.2f, 0.03f}}, frame, fender, 0.16f);
    }
  }
  if (model.detail() < 3) return;
  model.pole(kIron, wheelhouse, {-1.2f, 0, 0.4f}, {-1.2f, 2.8f, 0.4f}, 0.07f, 0.07f);
  model.box(hull.stripe, wheelhouse, {-0.9f, 2.18f, -0.7f}, {0.9f, 2.3f, 0.7f});
  for (const float side : {-1.0f, 1.0f})
    add_lifebuoy(model, wheelhouse.moved({0, 0.65f, side * 0.9f}).rolled(0.25f));
  add_goods(model, frame.moved(hull.deck_center(0.05f)).scaled(0.55f), hull.sides.variant);
}

void fit_out_sloop(Model& model, const Frame& frame, const Hull& hull, const Look* cloth) {
  add_deckhouse(model, frame.moved(hull.deck_center(-0.05f)), {hull.length * 0.32f, 0.85f, 1.6f},
                kTimber);
  const Vec3f step = hull.deck_center(0.25f);
  const Vec3f truck = step + Vec3f{0, hull.length * 1.2f, 0};
  const Vec3f gooseneck = step + Vec3f{0, 1.5f, 0};
  const Vec3f clew = gooseneck + Vec3f{-hull.length * 0.55f, 0.1f, cloth ? 1.0f : 0};
  model.pole(kWhitePaint, frame, step, truck, 0.08f, 0.045f);
  model.add(Fixture{Fixture::Kind::kLantern, frame.point(truck + Vec3f{0, 0.15f, 0})});
  if (cloth)
    model.add(Fixture{Fixture::Kind::kDeckLight, frame.point(step + Vec3f{0.3f, 0.5f, -1.2f}),
                      frame.point(mix(clew, truck, 0.6f))});
  model.pole(cloth ? kTimber : Look{Finish::kCanvas, hull.stripe.tint}, frame, gooseneck, clew,
             cloth ? 0.06f : 0.2f, 0.07f);
  if (cloth) {
    const Vec3f hoist = mix(hull.rail(1), truck, 0.85f);
    const Vec3f aft = {-0.1f, 0, 0};
    add_sail(model, frame, {{clew, gooseneck}, {truck + aft, truck}, {0, 0, 0.5f}}, *cloth);
    add_sail(model, frame,
             {{step + Vec3f{0, 1, 1}, hull.rail(1)}, {hoist + aft, hoist}, {0, 0, 0.5f}}, *cloth);
  }
  if (model.detail() < 1) return;
  for (const Vec3f& plate :
       {hull.rail(1), hull.rail(-1), hull.rail(0.2f), hull.rail(0.2f) * Vec3f{1, 1, -1}}) {
    model.rope(kRope, frame, plate, truck, 0.012f);
  }
}

}  // namespace

void add_craft(Model& model, const Frame& frame, Craft craft, bool under_way, uint64_t seed) {
  if (craft == Craft::kTallShip) return add_tall_ship(model, frame, under_way, seed);
  const Model::Object object(model, vessel_name("boat", seed));
  Random random(seed);
  const Hull hull = random_hull(
      craft == Craft::kDinghy ? random.uniform(4, 5.5f) : random.uniform(7.5f, 11), random);
  const Frame afloat = frame.rolled(random.uniform(-0.006f, 0.006f));
  add_hull(model, afloat, hull);
  if (craft == Craft::kDinghy) {
    fit_out_dinghy(model, afloat, hull);
  } else if (craft == Craft::kFishingBoat) {
    fit_out_fishing_boat(model, afloat, hull);
  } else {
    const Look cloth = {Finish::kCanvas,
                        random.chance(0.35f) ? Rgb{0.7f, 0.2f, 0.1f} : Rgb{0.98f, 0.95f, 0.88f}};
    fit_out_sloop(model, afloat, hull, under_way ? &cloth : nullptr);
  }
  if (under_way) place_person(model, afloat.moved(hull.deck_center(-0.7f)), random);
}

}  // namespace ferry::harbor
