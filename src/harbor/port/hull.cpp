#include "harbor/modelling/noise.h"
#include "harbor/port/vessels.h"

namespace ferry::harbor {
namespace {

constexpr float kDraught = 0.5f;

// Stations crowd toward the ends, where the hull turns.
float station(float s) { return -cosine(s / 2); }

// `height` is 0 just under the water and 1 at the rail; `side` is 1 for starboard and -1 for port.
SheetPoint on_side(const Hull& hull, float along, float height, float side) {
  const Vec3f rail = hull.rail(along);
  const float flare = square(1 - height) * (0.14f + 0.5f * square(along));
  const float rake = (1 - height) * square(along) * min(0.16f, 2.4f * hull.freeboard / hull.length);
  const float y = mix(-kDraught, rail.y, height);
  return {{rail.x * (1 - rake), y, side * rail.z * (1 - flare)},
          {rail.x, height * (hull.freeboard + kDraught)}};
}

}  // namespace

Vec3f Hull::rail(float along) const {
  const float a = square(along);
  const float waist = along > 0 ? 1 - mix(a * along, square(square(a)), fullness)
                                : safe_sqrt(1 - a * a * mix(1.0f, a * a, fullness));
  return {along * length / 2, freeboard + sheer * a * (along > 0 ? 1 : 0.6f),
          0.02f + waist * beam / 2};
}

Vec3f Hull::deck_center(float along) const {
  const Vec3f edge = rail(along);
  return {edge.x, edge.y - bulwark, 0};
}

void add_hull(Model& model, const Frame& frame, const Hull& hull) {
  const int stations = model.by_detail({6, 12, 20, 32, 48});
  const float waterline = (kDraught + 0.14f * hull.freeboard) / (kDraught + hull.freeboard);
  const std::array<float, 5> seams = {0, waterline, 0.72f, 0.86f, 1};
  const std::array<Look, 4> strakes = {hull.bottom, hull.sides, hull.stripe, hull.sides};
  for (const float side : {1.0f, -1.0f}) {
    for (size_t i = 0; i < strakes.size(); ++i) {
      model.sheet(strakes[i], frame, stations, 1 + model.detail() / 2, [&](float s, float t) {
        return on_side(hull, side * station(s), mix(seams[i], seams[i + 1], t), side);
      });
    }
    if (model.detail() < 1) continue;
    model.sheet(hull.deck, frame, stations, 3, [&](float s, float t) {
      SheetPoint point = on_side(hull, side * station(s), 1, side);
      const float thickness = 0.04f + hull.length / 300;
      point.position += Vec3f{0, sine(t * 0.6f - 0.1f), side * cosine(t * 0.6f - 0.1f)} * thickness;
      return point;
    });
  }
  model.sheet(hull.deck, frame, stations, 2, [&](float s, float t) {
    const float along = station(s);
    const float height = 1 - hull.bulwark / (hull.rail(along).y + kDraught);
    const Vec3f point = on_side(hull, along, height, 1 - 2 * t).position;
    return SheetPoint{point, {point.x, point.z}};
  });
}

void add_deckhouse(Model& model, const Frame& frame, Vec3f size, const Look& walls) {
  const Vec3f half = {size.x / 2, 0, size.z / 2};
  const Vec3f eaves = half + Vec3f{0.15f, 0, 0.15f};
  model.box(walls, frame, -half - Vec3f{0, 0.5f, 0}, half + Vec3f{0, size.y, 0});
  model.box(kWhitePaint, frame, Vec3f{0, size.y, 0} - eaves, Vec3f{0, size.y + 0.08f, 0} + eaves);
  if (model.detail() < 1) return;
  // Each pane goes right through, and shows on two walls.
  for (const bool turned : {false, true}) {
    const Vec2f extent = turned ? Vec2f{size.z, size.x} : Vec2f{size.x, size.z};
    const int panes = max(2, static_cast<int>(extent.x / 1.1f));
    for (int i = 0; i < panes; ++i) {
      const float pitch = extent.x / panes;
      const float left = (i + 0.2f) * pitch - extent.x / 2;
      model.box({Finish::kGlass, Rgb::gray(0.015f)}, frame.turned(turned ? 0.25f : 0),
                {left, size.y * 0.55f, -extent.y / 2 - 0.01f},
                {left + 0.6f * pitch, size.y * 0.85f, extent.y / 2 + 0.01f});
      for (const float side : {-1.0f, 1.0f}) {
        const Frame wall = frame.turned(turned ? 0.25f : 0);
        model.add(
            Pane{wall.point({left + 0.3f * pitch, size.y * 0.7f, side * (extent.y / 2 + 0.02f)}),
                 wall.axes.x * (side * 0.6f * pitch), wall.axes.y * (size.y * 0.3f)});
      }
      if (model.detail() < 4) continue;
      model.box(kTimber, frame.turned(turned ? 0.25f : 0),
                {left - 0.06f, size.y * 0.55f - 0.06f, -extent.y / 2 - 0.005f},
                {left + 0.6f * pitch + 0.06f, size.y * 0.85f + 0.06f, extent.y / 2 + 0.005f});
    }
  }
}

void add_sail(Model& model, const Frame& frame, const Sail& sail, const Look& cloth) {
  const int steps = model.by_detail({2, 5, 8, 14, 22});
  const Vec2f size = {length(sail.foot[1] - sail.foot[0]), length(sail.head[0] - sail.foot[0])};
  const auto seed = static_cast<uint64_t>(size.x * 1000);
  model.sheet(cloth, frame, steps, steps, [&](float s, float t) {
    const Vec3f flat =
        mix(mix(sail.foot[0], sail.foot[1], s), mix(sail.head[0], sail.head[1], s), t);
    const float across = 4 * s * (1 - s);
    const float fill = (0.75f * across + 0.25f * sine(t / 2)) * (1 - t * t * t);
    const float creases = (fractal_noise(s * 9, t * 1.5f, 2, seed) - 0.5f) * 0.25f * across;
    const Vec3f roach = {0, 0.07f * size.x * across * square(1 - t), 0};
    return SheetPoint{flat + roach + sail.belly * (fill + creases), {s * size.x, t * size.y}};
  });
}

}  // namespace ferry::harbor
