#include "harbor/production/production_shots.h"

#include "harbor/production/set/set.h"
#include "harbor/town/lamps.h"
#include "shading/shot/shot_json.h"

namespace ferry::harbor {
namespace {

// Nearly all the light of a cloud or of pale fur is indirect, and the city's clamp would grey them.
constexpr double kClamp = 60;

// A clear evening, with the sun on the stage's right.
constexpr Sky kSky = {.toward_sun = {0.88f, 0.33f, 0.48f},
                      .sunlight = {5.6f, 3.9f, 2.2f},
                      .zenith = {0.04f, 0.16f, 0.56f},
                      .horizon = {0.42f, 0.56f, 0.78f},
                      .glow = {1.3f, 0.75f, 0.3f},
                      .cloud_light = {1, 0.8f, 0.65f},
                      .cloud_shade = {0.42f, 0.42f, 0.56f},
                      .cloud_opacity = 0.1f};

AssetKey sky_key() { return hash_text("the production's sky"); }

Shot view(const BlobId& sky, Vec3f position, Vec3f look_at, double fov) {
  Shot shot = outdoors(kSky, sky, position, look_at, fov);
  shot.clamp = kClamp;
  return shot;
}

void focus(Shot& shot, Vec3f subject, double lens_radius) {
  CameraSettings& camera = shot.camera;
  const double distance =
      dot(to_double(subject) - camera.position, normalize(camera.look_at - camera.position));
  camera.focus_distance = rounded({to_float(distance), 0, 0}).x;
  camera.lens_radius = lens_radius;
}

Shot regatta(Vec3f head, const BlobId& sky) {
  Shot shot = view(sky, stage().point({0, 4.2f, 0}), stage().point({0, 4.95f, -10}), 62);
  focus(shot, head, 0.0045);
  return shot;
}

Shot in_the_tavern(const BlobId& sky) {
  Shot shot = view(sky, tavern().point({4.5f, 1.15f, 9.7f}), tavern().point({6.3f, 0.95f, 0}), 64);
  focus(shot, tavern().point(kTables[0] + Vec3f{0, 0.8f, -0.4f}), 0.008);
  shot.camera.exposure = 2;
  Scenery sketch = {{0, 0, 1}};
  add_tavern(sketch);
  for (const Bulb& bulb : sketch.model.bulbs())
    shot.lights.push_back(lamp("lamps", bulb, Rgb{1, 0.72f, 0.42f} * (260 * square(bulb.radius))));
  // A glow lights only the rays that meet it.
  shot.lights.push_back(
      lamp("fire", {tavern().point(kHearth + Vec3f{0, 0.55f, 0.45f}), 0.15f}, {3, 1.1f, 0.25f}));
  shot.lights.back().visible_to_camera = false;
  return shot;
}

Shot fur(Vec3f head, const BlobId& sky) {
  const Frame about = Frame{stage().axes, head}.turned(0.23f);
  Shot shot = view(sky, about.point({0, 0.05f, 1.1f}), about.point({0, -0.02f, 0}), 22);
  focus(shot, about.point({0, 0, 0.18f}), 0.002);
  return shot;
}

Shot cloud(Vec3f base, const BlobId& sky) {
  const Frame about = {stage().axes, base};
  return view(sky, about.point({-40, -40, 360}), about.point({0, 50, 0}), 32);
}

Shot grove(Vec3f glade, const BlobId& sky) {
  Sky noon = kSky;  // The evening's sun would not reach the ground.
  noon.toward_sun.y = 1.1f;
  noon.sunlight = {5.2f, 4.5f, 3.3f};
  Shot shot = outdoors(noon, sky, glade + Vec3f{0, 11, 0}, glade + Vec3f{0, 8.7f, -10}, 46);
  shot.camera.exposure = 1.6;
  return shot;
}

}  // namespace

Asset bake_production_sky(uint32_t width, uint64_t seed, BlobSink& blobs) {
  return bake_sky(sky_key(), kSky, width, seed, blobs);
}

std::vector<NamedShot> production_shots(const Subjects& subjects, const ScenePart& whole) {
  const BlobId sky = find_sky(whole, sky_key());
  return {{"regatta", shot_to_json(regatta(subjects.hero_head, sky))},
          {"tavern", shot_to_json(in_the_tavern(sky))},
          {"fur", shot_to_json(fur(subjects.hero_head, sky))},
          {"cloud", shot_to_json(cloud(subjects.cloud_base, sky))},
          {"grove", shot_to_json(grove(subjects.glade, sky))}};
}

}  // namespace ferry::harbor
