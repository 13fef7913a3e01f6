#include "harbor/shots/shots.h"

#include <algorithm>

#include "harbor/market/hall.h"
#include "harbor/modelling/noise.h"
#include "harbor/plan/lots.h"
#include "harbor/shots/dusk.h"
#include "harbor/town/lamps.h"
#include "scene/image_blob.h"
#include "shading/shot/shot_json.h"

namespace ferry::harbor {
namespace {

constexpr size_t kMaxStreetLamps = 3000;
// Degrees. A path finds the sun's reflection in the water only by chance, and the true half degree
// would leave every hull speckled.
constexpr double kSunDiameter = 5;
// Several times as bright as a sunlit wall, so that it dims only what would be a firefly.
constexpr double kClamp = 10;
constexpr double kClampAtNight = 3;

constexpr std::array<Sky, kHourCount> kSkies = {{
    {.toward_sun = {0.8f, 0.24f, 0.62f},
     .sunlight = {4.4f, 2.75f, 1.35f},
     .zenith = {0.15f, 0.28f, 0.58f},
     .horizon = {0.8f, 0.62f, 0.52f},
     .glow = {1.3f, 0.7f, 0.25f},
     .cloud_light = {1, 0.72f, 0.52f},
     .cloud_shade = {0.42f, 0.36f, 0.46f}},
    {.toward_sun = {-0.55f, 0.55f, 0.62f},
     .sunlight = {3.5f, 3, 2.3f},
     .zenith = {0.14f, 0.27f, 0.6f},
     .horizon = {0.58f, 0.7f, 0.85f},
     .glow = {0.6f, 0.5f, 0.35f},
     .cloud_light = {0.95f, 0.93f, 0.9f},
     .cloud_shade = {0.5f, 0.55f, 0.66f}},
    {.toward_sun = {-0.5f, 0.85f, 0.06f},
     .sunlight = {3, 2.5f, 1.7f},
     .zenith = {0.25f, 0.45f, 0.9f},
     .horizon = {0.8f, 0.9f, 1.1f},
     .glow = {0.6f, 0.5f, 0.35f},
     .cloud_light = {1.3f, 1.3f, 1.3f},
     .cloud_shade = {0.7f, 0.8f, 0.95f}},
    {.toward_sun = {-0.5f, 0.6f, 0.6f},

     .zenith = {0.025f, 0.06f, 0.2f},
     .horizon = {0.03f, 0.06f, 0.17f},
     .glow = {0.02f, 0.03f, 0.05f},
     .cloud_light = {0.05f, 0.06f, 0.1f},
     .cloud_shade = {0.015f, 0.02f, 0.045f}},
    {.toward_sun = {0.62f, 0.2f, -0.78f},
     .zenith = {0.015f, 0.085f, 0.25f},
     .horizon = {0.035f, 0.16f, 0.33f},
     .glow = {0.7f, 0.2f, 0},
     .cloud_light = {0.3f, 0.2f, 0.24f},
     .cloud_shade = {0.01f, 0.04f, 0.11f}},
}};

Shot waterfront(const BlobId& sky) {
  return outdoors(sky_at(kGoldenHour), sky, {-4, 6.5f, 156}, {60, 16.5f, 0}, 57);
}

Shot aerial(const CityPlan& plan, const BlobId& sky) {
  const float width = plan.width();
  const float depth = plan.town_depth();
  const Vec3f target = plan.on_ground({0.03f * width, 0, -0.27f * depth - 24});
  return outdoors(sky_at(kAfternoon), sky,
                  target + Vec3f{0.22f, 0.4f, 0.85f} * mix(width, depth, 0.5f), target, 62);
}

void light_windows(Shot& shot, const Lot& lot) {
  constexpr std::array<Rgb, 3> kRooms = {
      {{1.2f, 0.6f, 0.17f}, {0.7f, 0.28f, 0.07f}, {1.15f, 0.72f, 0.3f}}};
  Random random(lot.seed());
  const Model model = model_lot(lot, 1);  // How deep a pane is set depends on the detail.
  for (const Pane& pane : model.panes()) {
    const bool is_shop = pane.up.y > 2.2f;
    if (!random.chance(is_shop ? 0.7f : 0.3f) || std::abs(pane.center.x) > 10) continue;
    shot.lights.push_back(lit_window(pane, pick(kRooms, random)));
  }
}

// Up the street that climbs from the quay at x = 0.
Shot street(const CityPlan& plan, uint64_t lot_triangles, const BlobId& sky) {
  const Vec3f up_the_hill = plan.on_ground(plan.corner({0, -2}));
  const Vec3f start = plan.on_ground(mix(plan.corner({0, 0}), plan.corner({0, -1}), 0.27f));
  Shot shot = outdoors(sky_at(kNight), sky, start + Vec3f{-0.8f, 1.7f, 0},
                       up_the_hill + Vec3f{0, 2, 0}, 66);
  shot.clamp = kClampAtNight;
  // As baked, the cobbles would glint with hundreds of distant lamps, which few samples find.
  shot.materials = {{"cobbles", {{"roughness", 0.65f}, {"specular_weight", 0.7f}}}};

  std::vector<Cell> cells = plan.cells();
  std::ranges::stable_sort(cells, {},
                           [](Cell c) { return square(2 * c.column + 1) + square(2 * c.row + 3); });
  for (const Cell cell : cells) {
    if (shot.lights.size() >= kMaxStreetLamps) break;
    const Model sketch = sketch_lot(plan, cell);
    for (const Bulb& bulb : sketch.bulbs()) {
      shot.lights.push_back(
          lamp("lamps", bulb, Rgb{1, 0.58f, 0.25f} * (3600 * square(bulb.radius) * bulb.radius)));
    }
  }
  for (int row = -1; row >= max(-4, plan.limits().first.row); --row) {
    for (const int column : {-1, 0}) light_windows(shot, {plan, {column, row}, lot_triangles});
  }
  return shot;
}

Shot market(const CityPlan& plan, const BlobId& sky) {
  const Hall hall(plan);
  const Vec3f position = hall.floor().point({hall.length() - 2, 4.6f, hall.span() / 2 + 1.5f});
  Shot shot = outdoors(sky_at(kNoon), sky, position, position + Vec3f{-40, 8, -8}, 76);
  for (const Vec2f hook : hall.hooks())
    shot.lights.push_back(lamp("lamps", hall.bulb_under(hook), {38, 32, 25}));
  return shot;
}

Shot dusk(const CityPlan& plan, uint64_t lot_triangles, const BlobId& sky) {
  Shot shot = outdoors(sky_at(kDusk), sky, {-3, 3.6f, 150}, {60, 20, 0}, 60.5);
  // This puts the afterglow on the left, and a few clouds around the moon.
  std::get<EnvironmentLight>(shot.lights.front().source).to_world =
      to_double(Frame{}.turned(0.135f).axes);
  light_for_dusk(shot, plan, lot_triangles);
  return shot;
}

}  // namespace

const Sky& sky_at(Hour hour) { return kSkies[hour]; }

Shot outdoors(const Sky& sky, const BlobId& image, Vec3f position, Vec3f look_at, double fov) {
  Shot shot = {.camera = {.position = rounded(position),
                          .look_at = rounded(look_at),
                          .fov = fov,
                          .fov_axis = CameraSettings::FovAxis::kHorizontal},
               .lights = {{"sky", EnvironmentLight{.image = blob_reference(image)}, "sky"}},
               .width = 1920,
               .height = 1080,
               .samples = 64,
               .bounces = 8,
               .clamp = kClamp,
               .regularize = true};
  if (!is_black(sky.sunlight)) {
    shot.lights.push_back(
        {"sun", DistantLight{rounded(-normalize(sky.toward_sun)), sky.sunlight, kSunDiameter},
         "sun"});
  }
  return shot;
}

std::vector<NamedShot> make_shots(const CityPlan& plan, uint64_t lot_triangles,
                                  const std::array<BlobId, kHourCount>& skies) {
  return {{"waterfront", shot_to_json(waterfront(skies[kGoldenHour]))},
          {"aerial", shot_to_json(aerial(plan, skies[kAfternoon]))},
          {"street", shot_to_json(street(plan, lot_triangles, skies[kNight]))},
          {"market", shot_to_json(market(plan, skies[kNoon]))},
          {"dusk", shot_to_json(dusk(plan, lot_triangles, skies[kDusk]))}};
}

}  // namespace ferry::harbor
