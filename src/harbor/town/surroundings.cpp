#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/town/props.h"

namespace ferry::harbor {
namespace {

constexpr float kReach = 3000;  // Beyond the city's edge, and as far again as the city is wide.
constexpr int kBands = 4;

// What lies straight out from the city's centre, behind one edge of a lot. Together the wedges
// cover everything outside the city once.
struct Wedge {
  const CityPlan& plan;
  Vec3f left;
  Vec3f right;

  Vec3f at(float s, float t) const {
    const float distance = (kReach + plan.width()) * t * (0.06f + 0.94f * t * t);
    return plan.center() +
           (mix(left, right, s) - plan.center()) * (1 + 2 * distance / plan.width());
  }
  Vec3f ground(float s, float t) const { return plan.on_ground(at(s, t)); }
};

// Nothing scatters light in the air, so distance is painted on.
Look hillside(int band) {
  return {Finish::kScrub,
          mix(Rgb{0.42f, 0.44f, 0.34f}, Rgb{0.5f, 0.56f, 0.85f}, square(band / (kBands - 1.0f)))};
}

void add_wedge(Model& model, const Lot& lot, const Wedge& wedge) {
  const int fineness = clamp(static_cast<int>(std::sqrt(lot.triangles / 300.0f)), 2, 16);
  const int columns = clamp(static_cast<int>(fineness * 1000 / lot.plan.width()), 2, 2 * fineness);
  for (int band = 0; band < kBands; ++band) {
    const auto outward = [&](float t) { return (band + t) / kBands; };
    float lowest = kInfinity;
    float highest = -kInfinity;
    for (int corner = 0; corner < 4; ++corner) {
      const float height = wedge.ground(corner & 1, outward(corner >> 1)).y;
      lowest = min(lowest, height);
      highest = max(highest, height);
    }
    if (highest > -4) {
      model.sheet(hillside(band), {}, columns, 2 * fineness, [&](float s, float t) {
        const Vec3f point = wedge.ground(s, outward(t));
        return SheetPoint{point, {point.x, point.z}};
      });
    }
    if (lowest < 1) {
      model.sheet(kSea, {}, 1, fineness, [&](float s, float t) {
        const Vec3f point = wedge.at(s, outward(t));
        return SheetPoint{point, {point.x, point.z}};
      });
    }
  }

  Random random(
      hash_of(lot.seed(), static_cast<int>(wedge.left.x), static_cast<int>(wedge.left.z)));
  for (uint64_t i = 0; i < lot.triangles / 60; ++i) {
    const Vec2f at = {random.uniform(), 0.55f * std::sqrt(random.uniform())};
    const Vec3f foot = wedge.ground(at.x, at.y);
    if (foot.y < CityPlan::kQuayLevel || fractal_noise(foot.x / 130, foot.z / 130, 2, 0) < 0.42f)
      continue;
    place_tree(model, Frame::at(foot).scaled(1.2f + 2 * at.y), random);
  }
}

}  // namespace

void add_surroundings(Model& model, const Lot& lot) {
  const std::array<Vec3f, 4> outline = lot.plan.outline(lot.cell);
  for (int side = 0; side < 4; ++side) {
    if (lot.plan.limits().contains(lot.cell.neighbour(side))) continue;
    add_wedge(model, lot, {lot.plan, outline[(side + 1) % 4], outline[side]});
  }
}

}  // namespace ferry::harbor
