#include "harbor/port/vessels.h"
#include "harbor/production/set/furniture.h"
#include "harbor/production/set/set.h"

namespace ferry::harbor {
namespace {

// A bed of flowers between two corners.
void plant_bed(Scenery& scenery, Vec3f from, Vec3f to, Random& random) {
  constexpr std::array kBedding = {Plant::kPoppies, Plant::kDaisies, Plant::kBluebells,
                                   Plant::kPoppies, Plant::kFern};
  const int count = static_cast<int>(22 * std::abs((to.x - from.x) * (to.z - from.z)));
  for (int i = 0; i < count; ++i) {
    const Vec3f spot = {random.uniform(from.x, to.x), from.y, random.uniform(from.z, to.z)};
    const Frame foot = stage().moved(spot).turned(random.uniform());
    scenery.plantings.push_back({pick(kBedding, random), foot.scaled(random.uniform(0.5f, 0.8f))});
  }
}

void add_terrace(Scenery& scenery, Random& random) {
  Model& model = scenery.model;
  const Model::Object object(model, "terrace");
  const Frame top = stage().moved({0, kTerraceLevel, 0});
  model.box(kLimestone, top, {-20, -5, kTerraceEdge}, {7, -0.02f, 16});
  model.sheet(kPaving, top, 1, 1, [](float s, float t) {
    const Vec2f at = {mix(-20.0f, 7.0f, s), mix(16.0f, kTerraceEdge, t)};
    return SheetPoint{{at.x, 0, at.y}, at * 2};
  });
  const Frame podium = top.moved({kPodium.x, 0, kPodium.z});
  add_barrel(model,
             {podium.axes * Matrix3f{.y = {0, kPodium.y - kTerraceLevel, 0}}, podium.origin});
  plant_bed(scenery, {-9, kTerraceLevel - 0.05f, kTerraceEdge}, {7, 0, kTerraceEdge + 0.45f},
            random);
  scenery.plantings.push_back(
      {Plant::kCherry, top.moved({-4.1f, 0, -5.2f}).turned(0.3f).scaled(0.42f)});
  for (const float z : {-3.0f, 15.0f})
    scenery.plantings.push_back({Plant::kLime, top.moved({-18.5f, 0, z}).scaled(0.7f)});
}

void add_stand(Scenery& scenery, int side, std::span<const Seat> seats) {
  constexpr int kLeastRows = 3;
  constexpr int kLeastLength = 16;
  constexpr float kHalf = Seat::kPitch / 2;
  Model& model = scenery.model;
  const Model::Object object(model, "stands");
  int last = -1;
  for (int row = Seat::kRows - 1; row >= 0; --row) {
    if (row < kLeastRows) last = max(last, kLeastLength);
    for (const Seat& seat : seats) {
      if (seat.side == side && seat.row == row) last = max(last, seat.along);
    }
    if (last < 0) continue;
    const Vec3f near = Seat{side, row, -1}.foot();
    model.box(kTimber, stage(), Seat{side, row, last}.foot() - Vec3f{kHalf, 0.3f, kHalf},
              near + Vec3f{kHalf, 0, kHalf});
    for (int along = last; along >= -1; along -= 3) {
      const Vec3f head = Seat{side, row, along}.foot() - Vec3f{side * kHalf, 0, 0};
      model.pole(kOak, stage(), {head.x, -1, head.z}, head, 0.11f, 0.1f);
      const Vec3f hem = head - Vec3f{side * 0.13f, 0.02f, 0};
      if (row == 0 && along > 1)
        add_bunting(model, stage(), hem, hem + Vec3f{0, 0, 3 * Seat::kPitch}, 0.36f);
    }
  }
}

// Over the course, from mast to mast.
void add_garlands(Model& model) {
  const Model::Object object(model, "bunting");
  constexpr auto kMasts =
      std::to_array<Vec3f>({{-6, 9.6f, -8.5f}, {9, 9.2f, -13}, {-22, 12.5f, -30}});
  for (size_t i = 0; i < kMasts.size(); ++i) {
    model.pole(kWhitePaint, stage(), {kMasts[i].x, -1, kMasts[i].z}, kMasts[i], 0.08f, 0.04f);
    if (i > 0) add_bunting(model, stage(), kMasts[i - 1], kMasts[i], 0.36f);
  }
  for (const Vec3f flare : kFlares) {
    model.pole(kOak, stage(), {flare.x, -1, flare.z}, flare - Vec3f{0, 0.2f, 0}, 0.1f, 0.06f);
    model.lathe(kBrass, stage().moved(flare), {{0.05f, -0.3f}, {0.2f, -0.15f}, {0.24f, 0.05f}}, 10);
  }
}

void add_launch(Model& model) {
  const Model::Object object(model, "launch");
  const Frame frame = stage().moved({kFunnel.x, 0, kFunnel.z}).turned(0.56f);
  const Look red = {Finish::kGloss, {0.6f, 0.05f, 0.03f}};
  const Hull hull = {
      9,           2.8f,   0.9f, 0.5f, 0.3f, 0.3f, {Finish::kGloss, {0.02f, 0.12f, 0.09f}},
      kWhitePaint, kTimber};
  add_hull(model, frame, hull);
  add_deckhouse(model, frame.moved(hull.deck_center(0.35f)), {1.7f, 2, 1.6f}, kTimber);
  add_deckhouse(model, frame.moved(hull.deck_center(-0.2f)), {3.2f, 1.2f, 1.6f}, kWhitePaint);
  model.lathe(red, frame, {{0.38f, 1}, {0.38f, kFunnel.y - 0.5f}}, 14);
  model.lathe(kBrass, frame,
              {{0.39f, kFunnel.y - 0.5f}, {0.39f, kFunnel.y}, {0.5f, kFunnel.y + 0.15f}}, 14);
}

}  // namespace

void add_waterside(Scenery& scenery, std::span<const Seat> seats) {
  Random random(scenery.model.id());
  add_terrace(scenery, random);
  for (const int side : {-1, 1}) add_stand(scenery, side, seats);
  add_garlands(scenery.model);
  add_launch(scenery.model);
}

}  // namespace ferry::harbor
