#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/town/buildings.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

using Outline = std::array<Vec3f, 4>;

constexpr float kHalfStreet = 4.2f;
constexpr float kPavement = 1.5f;
constexpr float kKerb = 0.12f;
constexpr float kHouseDepth = 10.5f;

Vec3f within(const Outline& outline, float s, float t) {
  return mix(mix(outline[0], outline[1], s), mix(outline[3], outline[2], s), t);
}

Outline inset(const Outline& outline, float distance) {
  Outline result;
  for (int i = 0; i < 4; ++i) {
    const Vec3f a = normalize(outline[(i + 1) % 4] - outline[i]);
    const Vec3f b = normalize(outline[(i + 3) % 4] - outline[i]);
    result[i] = outline[i] + (a + b) * (distance / length(cross(a, b)));
  }
  return result;
}

Model::Surface ground_within(const CityPlan& plan, const Outline& outline, float lift) {
  return [&plan, outline, lift](float s, float t) {
    const Vec3f point = plan.on_ground(within(outline, s, t));
    return SheetPoint{point + Vec3f{0, lift, 0}, {point.x, point.z}};
  };
}

// Half a street, from its crown to the fronts of the houses, with its lamps and its passers-by.
void add_street(Model& model, const CityPlan& plan, const Outline& strip, uint64_t seed) {
  const float street_length = length(strip[1] - strip[0]);
  const Model::Surface ground = ground_within(plan, strip, 0);
  const Frame along = Frame::toward(strip[0], strip[1]);
  model.relief(kStreet, {}, {street_length, kHalfStreet}, [=](float s, float t) {
    const Vec3f point = ground(s, t).position;
    const Vec3f local = along.axes.transposed_times(point - along.origin);
    const float worn = fractal_noise(local.x * 1.3f, local.z * 1.3f, 3, seed) - 0.5f;
    const float kerb = ramp(kPavement + 0.1f, kPavement, (1 - t) * kHalfStreet);
    const float lift = kKerb * kerb + 0.07f * worn * ramp(0, 0.1f, min(t, min(s, 1 - s) * 10));
    return SheetPoint{point + Vec3f{0, lift, 0}, {local.z, local.x}};
  });
  for (const float s : {0.1f, 0.4f, 0.7f}) place_lamp(model, Frame::at(ground(s, 0.72f).position));
  Random random(seed);
  for (int i = 0; i < model.detail(); ++i) {
    const Vec2f at = {random.uniform(), random.uniform(0.3f, 0.9f)};
    place_person(model, Frame::at(ground(at.x, at.y).position + Vec3f{0, 0.06f, 0}), random);
  }
}

// Lays the streets around the lot and the ground within, and returns the outline of the latter.
Outline add_streets(Model& model, const Lot& lot, const Look& yard) {
  const Outline outer = lot.plan.outline(lot.cell);
  const Outline inner = inset(outer, kHalfStreet);
  for (int i = 0; i < 4; ++i) {
    const int next = (i + 1) % 4;
    add_street(model, lot.plan, {outer[i], outer[next], inner[next], inner[i]},
               hash_of(lot.seed(), i));
  }
  const int steps = model.by_detail({3, 6, 8, 12, 16});
  model.sheet(yard, {}, steps, steps, ground_within(lot.plan, inset(inner, -0.1f), kKerb + 0.04f));
  // Neighbours differ in resolution, and this is what the cracks between them show.
  model.sheet(kStreet, {}, 3, 3, ground_within(lot.plan, outer, -0.9f));
  return inner;
}

// Bulbs on a wire across the street that runs up from the quay.
void add_festoons(Model& model, const Lot& lot) {
  const Outline outer = lot.plan.outline(lot.cell);
  const Frame street = Frame::toward(outer[0], outer[3]);
  for (const float s : {0.2f, 0.35f, 0.5f, 0.65f, 0.8f}) {
    const Frame middle = {street.axes, lot.plan.on_ground(mix(outer[0], outer[3], s))};
    const Vec3f from = {-1.5f, 7, -kHalfStreet - 0.5f};
    const Vec3f to = {1.5f, 7.4f, kHalfStreet + 0.5f};
    model.rope(kIron, middle, from, to, 0.012f, 0.9f);
    for (float t = 0.125f; t < 0.9f; t += 0.125f) {
      model.add(
          Bulb{middle.point(mix(from, to, t) - Vec3f{0, 3.6f * t * (1 - t) + 0.1f, 0}), 0.05f});
    }
  }
}

// From the corner at `from`, stopping short of `to` by the depth of the next terrace.
void add_terrace(Model& model, const CityPlan& plan, Vec3f from, Vec3f to, uint64_t seed) {
  Random random(seed);
  const float frontage = length(to - from) - kHouseDepth;
  const int houses = max(1, static_cast<int>(frontage / random.uniform(6.5f, 9)));
  const Frame street = Frame::toward(from, to);
  float left = 0;
  for (int house = 1; house <= houses; ++house) {
    const float right =
        frontage * (house + (house < houses ? random.uniform(-0.15f, 0.15f) : 0)) / houses;
    Frame frame = street.moved({left, 0, random.uniform(0.05f, 0.4f)});
    frame.origin.y =
        max(plan.on_ground(frame.origin).y, plan.on_ground(street.point({right, 0, 0})).y) + kKerb;
    const Vec2f size = {right - left - 0.02f, kHouseDepth + random.uniform(0.1f, 0.5f)};
    add_house(model, frame, size, house == 1, random.bits());
    left = right;
  }
}

void scatter_trees(Model& model, const Lot& lot, const Outline& outline, int count) {
  Random random(lot.seed());
  for (int i = 0; i < count; ++i) {
    const Vec2f at = {random.uniform(), random.uniform()};
    place_tree(model, Frame::at(lot.plan.on_ground(within(outline, at.x, at.y))).scaled(1.3f),
               random);
  }
}

}  // namespace

void add_houses(Model& model, const Lot& lot) {
  const Outline block = add_streets(model, lot, kPaving);
  for (int i = 0; i < 4; ++i) {
    add_terrace(model, lot.plan, block[i], block[(i + 1) % 4], hash_of(lot.seed(), i, 1));
  }
  if (lot.cell.column == 0) add_festoons(model, lot);
  if (roll(lot.seed(), 2) < 0.07f) {
    const Frame middle =
        Frame::toward(lot.plan.on_ground(within(block, 0.5f, 0.5f)), within(block, 1, 0.5f));
    add_tower(model, middle, 28 + 10 * roll(lot.seed(), 3), lot.seed());
  } else {
    scatter_trees(model, lot, inset(block, kHouseDepth + 4), 3);
  }
}

void add_church_square(Model& model, const Lot& lot) {
  const Outline square = add_streets(model, lot, kPaving);
  const Vec3f middle = lot.plan.on_ground(within(square, 0.45f, 0.5f));
  add_church(model, Frame::toward(middle, within(square, 1, 0.5f)), lot.seed());
  scatter_trees(model, lot,
                {square[0], within(square, 0.1f, 0), within(square, 0.1f, 1), square[3]}, 4);
}

void add_park(Model& model, const Lot& lot) {
  const Outline lawn = add_streets(model, lot, {Finish::kScrub, {0.4f, 0.5f, 0.3f}});
  const Frame middle =
      Frame::toward(lot.plan.on_ground(within(lawn, 0.3f, 0.4f)), within(lawn, 1, 0.4f));
  add_house(model, middle, {14, 10}, true, lot.seed());
  scatter_trees(model, lot, inset(lawn, 2), 24);
}

void add_warehouses(Model& model, const Lot& lot) {
  const Outline yard = add_streets(model, lot, kPaving);
  Random random(lot.seed());
  constexpr int kSheds = 3;
  const float width = length(yard[1] - yard[0]) / kSheds;
  for (int shed = 0; shed < kSheds; ++shed) {
    const FacadeStyle style = {
        .wall = {Finish::kBrick, Rgb::gray(random.uniform(0.7f, 1)), random.below(4)},
        .trim = kLimestone,
        .joinery = {Finish::kPlanks, {0.08f, 0.2f, 0.14f}},
        .floors = 4 + static_cast<int>(random.below(2)),
        .storey = 3.6f,
        .bay = 3.2f,
        .window = {1.4f, 2},
        .shutters = true};
    const float depth = random.uniform(30, 34);
    Frame wall =
        Frame::toward(lot.plan.on_ground(mix(yard[0], yard[1], shed * 1.0f / kSheds)), yard[1]);
    const Vec3f hoist = {width / 2, style.height() + 1.5f, 0};
    model.box(kTimber, wall.moved(hoist), {-0.15f, 0, 0}, {0.15f, 0.3f, 2});
    model.rope(kRope, wall.moved(hoist), {0, 0, 1.8f}, {0, -9, 1.8f}, 0.03f);
    add_roof(model, wall.around_corner(width).moved({0, style.height(), 0}),
             {depth, width, width * 0.42f, random_tiles(random), style.wall});
    for (int side = 0; side < 4; ++side) {
      const float extent = side % 2 ? depth : width - 0.02f;
      const bool is_party_wall = (side == 1 && shed + 1 < kSheds) || (side == 3 && shed > 0);
      if (is_party_wall) {
        add_blank_wall(model, wall, extent, style);
      } else {
        add_facade(model, wall, extent, style, random.bits());
      }
      wall = wall.around_corner(extent);
    }
  }
}

}  // namespace ferry::harbor
