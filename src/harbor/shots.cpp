#include "harbor/shots.h"

#include <algorithm>

#include "harbor/lots.h"
#include "harbor/noise.h"
#include "scene/image_blob.h"
#include "shading/shot_json.h"

namespace ferry::harbor {
namespace {

constexpr size_t kMaxStreetLamps = 3000;

constexpr std::array<Sky, kHourCount> kSkies = {{
    {.toward_sun = {0.8f, 0.24f, 0.62f},
     .sunlight = {4.4f, 2.75f, 1.35f},
     .zenith = {0.15f, 0.28f, 0.58f},
     .horizon = {0.8f, 0.62f, 0.52f},
     .glow = {1.3f, 0.7f, 0.25f},
     .cloud_light = {1, 0.72f, 0.52f},
     .cloud_shade = {0.42f, 0.36f, 0.46f}},
    {.toward_sun = {-0.65f, 0.62f, 0.45f},
     .sunlight = {3.1f, 2.8f, 2.3f},
     .zenith = {0.14f, 0.27f, 0.6f},
     .horizon = {0.58f, 0.7f, 0.85f},
     .glow = {0.6f, 0.5f, 0.35f},
     .cloud_light = {0.95f, 0.93f, 0.9f},
     .cloud_shade = {0.5f, 0.55f, 0.66f}},
    {.toward_sun = {-0.5f, 0.6f, 0.6f},
     .sunlight = {0.04f, 0.06f, 0.11f},
     .zenith = {0.008f, 0.018f, 0.06f},
     .horizon = {0.03f, 0.05f, 0.13f},
     .glow = {0.02f, 0.03f, 0.05f},
     .cloud_light = {0.05f, 0.06f, 0.1f},
     .cloud_shade = {0.015f, 0.02f, 0.045f}},
}};

// To the millimetre, which keeps a shot's text short enough to read.
Vec3d rounded(Vec3f v) {
  const auto round = [](double x) { return std::floor(x * 1000 + 0.5) / 1000; };
  return {round(v.x), round(v.y), round(v.z)};
}

Shot outdoors(Hour hour, const BlobId& image, Vec3f position, Vec3f look_at, double fov) {
  const Sky& sky = sky_at(hour);
  return {.camera = {.position = rounded(position),
                     .look_at = rounded(look_at),
                     .fov = fov,
                     .fov_axis = CameraSettings::FovAxis::kHorizontal},
          .lights = {{"sky", EnvironmentLight{.image = blob_reference(image)}},
                     {hour == kNight ? "moon" : "sun",
                      DistantLight{rounded(-normalize(sky.toward_sun)), sky.sunlight, 0.8}}},
          .width = 1920,
          .height = 1080,
          .samples = 64,
          .bounces = 8};
}

// Only for where its lights are.
Model sketch(const CityPlan& plan, Cell cell, int detail) {
  Model model(0, detail, 1);
  add_lot(model, {plan, cell, 0});
  return model;
}

Light lamp(const char* name, const Bulb& bulb, Rgb intensity) {
  const SphereShape sphere = {rounded(bulb.center), rounded({bulb.radius, 0, 0}).x};
  return {name, AreaLight{sphere, intensity / (kPi * square(bulb.radius))}};
}

Shot waterfront(const BlobId& sky) {
  return outdoors(kGoldenHour, sky, {-32, 9, 140}, {30, 12, 0}, 56);
}

Shot aerial(const CityPlan& plan, const BlobId& sky) {
  const Vec3f center = plan.on_ground(plan.center());
  const float width = plan.width();
  return outdoors(kDay, sky, center + Vec3f{0.22f, 0.55f, 0.82f} * width, center, 55);
}

void light_windows(Shot& shot, const CityPlan& plan, Cell cell) {
  constexpr std::array<Rgb, 3> kRooms = {
      {{1.5f, 0.8f, 0.28f}, {0.9f, 0.4f, 0.11f}, {1.5f, 1.05f, 0.55f}}};
  Random random(plan.seed_of(cell));
  // Panes lie flush with the wall at the least detail, and so in front of the glass at any other.
  const Model model = sketch(plan, cell, 0);
  for (const Pane& pane : model.panes()) {
    if (!random.chance(0.3f) || std::abs(pane.center.x) > 9) continue;
    const RectangleShape shape = {rounded(pane.center), rounded(pane.across), rounded(pane.up)};
    shot.lights.push_back({"windows", AreaLight{shape, pick(kRooms, random)}});
  }
}

// Up the street that climbs from the quay at x = 0.
Shot street(const CityPlan& plan, const BlobId& sky) {
  const Vec3f up_the_hill = plan.on_ground(plan.corner({0, -2}));
  const Vec3f start = plan.on_ground(mix(plan.corner({0, 0}), plan.corner({0, -1}), 0.05f));
  Shot shot =
      outdoors(kNight, sky, start + Vec3f{-0.8f, 1.7f, 0}, up_the_hill + Vec3f{0, 3, 0}, 70);

  std::vector<Cell> cells = plan.cells();
  std::ranges::stable_sort(cells, {},
                           [](Cell c) { return square(2 * c.column + 1) + square(2 * c.row + 3); });
  for (const Cell cell : cells) {
    if (shot.lights.size() >= kMaxStreetLamps) break;
    const Model model = sketch(plan, cell, 0);
    for (const Bulb& bulb : model.bulbs()) {
      shot.lights.push_back(lamp("lamps", bulb, Rgb{1, 0.6f, 0.27f} * (420 * square(bulb.radius))));
    }
  }
  for (int row = -1; row >= max(-4, plan.limits().first.row); --row) {
    for (const int column : {-1, 0}) light_windows(shot, plan, {column, row});
  }
  return shot;
}

Shot market(const CityPlan& plan, const BlobId& sky) {
  const District& hall = plan.market();
  const Vec3f east_end = plan.corner({hall.end.column, hall.end.row - 1});
  const Vec3f position = east_end + Vec3f{-2, 6.5f, 27};
  Shot shot = outdoors(kDay, sky, position, position + Vec3f{-40, 2.5f, -13}, 75);
  for (const Cell cell : plan.cells()) {
    if (!hall.contains(cell)) continue;
    const Model model = sketch(plan, cell, 0);
    for (const Bulb& bulb : model.bulbs()) shot.lights.push_back(lamp("lamps", bulb, {42, 35, 26}));
  }
  return shot;
}

}  // namespace

const Sky& sky_at(Hour hour) { return kSkies[hour]; }

std::vector<NamedShot> make_shots(const CityPlan& plan,
                                  const std::array<BlobId, kHourCount>& skies) {
  return {{"waterfront", shot_to_json(waterfront(skies[kGoldenHour]))},
          {"aerial", shot_to_json(aerial(plan, skies[kDay]))},
          {"street", shot_to_json(street(plan, skies[kNight]))},
          {"market", shot_to_json(market(plan, skies[kDay]))}};
}

}  // namespace ferry::harbor
