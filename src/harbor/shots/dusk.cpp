#include "harbor/shots/dusk.h"

#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/town/lamps.h"
#include "scene/scene_names.h"

namespace ferry::harbor {
namespace {

// The mist hides what lies beyond.
constexpr District kLitDistrict = {{-2, -8}, {9, 3}};
// Only the lots from this row to the sea are near enough for their windows' frames to show.
constexpr int kFirstNearRow = -1;
constexpr auto kLitRooms =
    std::to_array<Rgb>({{2.4f, 1.1f, 0.3f}, {1.3f, 0.48f, 0.11f}, {2.2f, 1.3f, 0.5f}});

class DuskLighter {
 public:
  DuskLighter(Shot& shot, const CityPlan& plan)
      : shot_(shot),
        plan_(plan),
        camera_(Frame::toward(to_float(shot.camera.position), to_float(shot.camera.look_at))) {}

  // Whether a point is in the camera's view, or within `margin` metres of either side of it.
  bool is_in_view(Vec3f point, float margin) const {
    const Vec3f seen = camera_.axes.transposed_times(point - camera_.origin);
    const auto [s, c] = elementary::sin_cos_turns(to_float(shot_.camera.fov / 720));
    return std::abs(seen.z) * c - seen.x * s < margin;
  }

  void light(const Model& model, const Lot& lot) {
    Random random(lot.seed());
    const bool is_near = lot.cell.row >= kFirstNearRow;
    const bool is_in_port = lot.cell.row >= 0;
    const float lit_share = is_near ? 0.36f : 0.6f;
    for (const Bulb& bulb : model.bulbs()) {
      if (!is_in_view(bulb.center, 10) || !(is_near || random.chance(0.3f))) continue;
      add(lamp("lamps", bulb, Rgb::gray(is_in_port ? 24 : 11)), 2400);
    }
    for (const Fixture& fixture : model.fixtures()) {
      if (is_in_view(fixture.position, 10)) light(fixture);
    }
    for (const Pane& pane : model.panes()) {
      if (can_be_seen(pane, is_near) && random.chance(is_in_port ? 1 : lit_share))
        shot_.lights.push_back(lit_window(pane, pick(kLitRooms, random)));
    }
  }

 private:
  // Up the hill, the houses in front hide the lower floors.
  bool can_be_seen(const Pane& pane, bool is_near) const {
    const Vec3f facing = normalize(cross(pane.across, pane.up));
    if (dot(facing, normalize(camera_.origin - pane.center)) < 0.3f) return false;
    if (!is_near && pane.center.y < plan_.on_ground(pane.center).y + 10) return false;
    return is_in_view(pane.center, 0);
  }

  void light(const Fixture& fixture) {
    using enum Fixture::Kind;
    const auto bulb = [&](float radius, float intensity) {
      return lamp("vessels", {fixture.position, radius}, Rgb::gray(intensity));
    };
    switch (fixture.kind) {
      case kLantern: return add(bulb(0.08f, 2), 2500);
      case kFestoonBulb: return add(bulb(0.07f, 0.7f), 2700);
      case kBeacon: return add(lamp("floodlights", {fixture.position, 0.3f}, Rgb::gray(60)), 2600);
      case kDeckLight: return add_with_shaft(spot("vessels", fixture, 2, 40), 3200, 6);
      case kFloodlight: return add(spot("floodlights", fixture, 3, 30), 3000);
      case kWorkLight: return add_with_shaft(spot("cranes", fixture, 3, 15), 4000, 5.2f);
    }
  }

  // A spot that gives a surface at its target this irradiance.
  static Light spot(const char* name, const Fixture& fixture, float irradiance, double angle) {
    const Vec3f reach = fixture.target - fixture.position;
    return {name,
            SpotLight{.position = rounded(fixture.position),
                      .direction = rounded(reach),
                      .intensity = Rgb::gray(std::ceil(irradiance * length_squared(reach))),
                      .inner_angle = angle / 2,
                      .outer_angle = angle,
                      .radius = 0.1},
            name};
  }

  void add(Light light, float kelvin) {
    light.temperature = kelvin;
    shot_.lights.push_back(std::move(light));
  }

  // Mist that was thick enough to show a spot's shaft would hide the town. So the spot gets a
  // brighter twin that lights the fog alone.
  void add_with_shaft(Light light, float kelvin, float stops) {
    add(light, kelvin);
    light.exposure = stops;
    light.illuminates = {std::string(kNameOfFog)};
    add(std::move(light), kelvin);
  }

  Shot& shot_;
  const CityPlan& plan_;
  const Frame camera_;  // It looks along x.
};

}  // namespace

void light_for_dusk(Shot& shot, const CityPlan& plan, uint64_t lot_triangles) {
  shot.camera.exposure = 1.05;
  shot.fog = {.density = 0.0048, .color = {0.72f, 0.86f, 1}, .anisotropy = 0.8f, .falloff = 25};
  shot.lights.push_back(
      {"moon", DistantLight{{-0.6, -0.262, 0.755}, {0.075f, 0.12f, 0.18f}, 1}, "moon"});
  DuskLighter lighter(shot, plan);
  for (const Cell cell : plan.cells()) {
    const Vec3f middle = plan.corner(cell) + Vec3f{kLotSide / 2, 0, kLotSide / 2};
    if (!kLitDistrict.contains(cell) || !lighter.is_in_view(middle, kLotSide)) continue;
    const Lot lot{plan, cell, lot_triangles};
    lighter.light(cell.row >= kFirstNearRow ? model_lot(lot, 1) : sketch_lot(plan, cell), lot);
  }
}

}  // namespace ferry::harbor
