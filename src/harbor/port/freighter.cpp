#include "harbor/port/cargo.h"
#include "harbor/port/vessels.h"

namespace ferry::harbor {

void add_freighter(Model& model, const Frame& frame, uint64_t seed) {
  const Model::Object object(model, vessel_name("freighter", seed));
  constexpr auto kTopsides =
      std::to_array<Rgb>({{0.04f, 0.13f, 0.3f}, {0.05f, 0.2f, 0.15f}, {0.45f, 0.07f, 0.04f}});
  constexpr Look kUpperworks = {Finish::kSteel, Rgb::gray(0.88f), 1};
  Random random(seed);
  const Look paint = {Finish::kSteel, pick(kTopsides, random), 2};
  const Hull hull = {.length = 96,
                     .beam = 16,
                     .freeboard = 5.5f,
                     .sheer = 2.2f,
                     .bulwark = 0.8f,
                     .fullness = 0.8f,
                     .sides = paint,
                     .stripe = paint,
                     .deck = {Finish::kSteel, {0.4f, 0.2f, 0.14f}, 3}};
  add_hull(model, frame, hull);
  for (int bay = 0; bay < 4; ++bay) {
    const Frame hatch = frame.moved({-22 + bay * (kContainerPitch.x + 0.8f), 6.2f, -6.4f});
    model.box(hull.deck, hatch, {0, -2, 0}, {kContainerPitch.x, 0, 5 * kContainerPitch.z - 0.2f});
    add_container_stack(model, hatch, 5, model.detail() == 0 ? 1 : 3, random.bits());
  }

  Frame deck = frame.moved(hull.deck_center(-0.66f));
  for (const Vec3f& size :
       {Vec3f{14, 2.8f, 13}, {11, 2.8f, 12}, {10, 2.8f, 11}, {9, 2.8f, 11}, {6, 2.8f, 16}}) {
    add_deckhouse(model, deck, size, kUpperworks);
    deck = deck.moved({0.6f, size.y + 0.08f, 0});
  }
  model.pole(kWhitePaint, deck, {}, {0, 6, 0}, 0.25f, 0.08f);
  model.lathe(paint, deck.moved({-9, -12, 0}), {{2, 0}, {1.7f, 11}, {1.5f, 13}, {0.1f, 13}}, 10);
  const Vec3f forecastle = hull.deck_center(0.85f);
  model.pole(kWhitePaint, frame, forecastle, forecastle + Vec3f{0, 10, 0}, 0.3f, 0.1f);
}

}  // namespace ferry::harbor
