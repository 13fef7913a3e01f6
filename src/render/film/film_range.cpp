#include "render/film/film_range.h"

#include "render/path/unfit_ray.h"
#include "shading/lights/infinite_light.h"

namespace ferry {
namespace {

// A hundredth of what `to_sum` holds, since a light that is seldom chosen counts for more.
constexpr double kBrightest = 1e13;

Rgb as_seen(const EnvironmentLight& light) { return light.radiance; }
Rgb as_seen(const AreaLight& light) { return light.radiance; }
Rgb as_seen(const DistantLight& light) {
  const Sun sun(light);
  return sun.is_delta() ? light.irradiance : sun.radiance();
}
// What a lamp gives depends on its distance.
Rgb as_seen(const auto& /*lamp*/) { return {}; }

}  // namespace

void check_film_range(const Shot& shot, const std::string& source) {
  const LightControls controls(shot);
  for (size_t i = 0; i < shot.lights.size(); ++i) {
    const Light& light = shot.lights[i];
    const Rgb stated = std::visit([](const auto& one) { return as_seen(one); }, light.source);
    const double seen = max_component(controls.color(stated, light)) * shot.camera.exposure;
    if (seen <= kBrightest) continue;
    throw BadInput(
        "{}: lights[{}]: is {:.3g} after the camera's exposure, and a picture holds up to {:g}; "
        "lower either",
        source, i, seen, kBrightest);
  }
}

void refuse_contribution(Rgb light) {
  throw UnfitRay(
      "a light or a glowing surface gives a ray {:.3g} after the camera's exposure, and a picture "
      "holds up to {:g}; lower either",
      max_component(light), kLargestContribution);
}

}  // namespace ferry
