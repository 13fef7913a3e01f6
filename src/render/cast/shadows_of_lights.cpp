#include "render/cast/shadows_of_lights.h"

#include "render/wave_prefetch.h"
#include "shading/lights/light_screen.h"

namespace ferry {

void block_by_shot_lights(const Frame& frame, const ShadowRay& shadow, Hit& met) {
  if (met.kind == Hit::Kind::kBlocked || frame.lights.areas().size() == 0) return;
  const auto [ray, distance] = shadow.leg();
  if (frame.lights.occludes(ray, distance, frame.time_for_lights(shadow.key)) &&
      frame.objects.shot_lights_block(shadow.label.blockers)) {
    met.kind = Hit::Kind::kBlocked;
  }
}

void block_by_shot_lights(const Frame& frame, std::span<const ShadowRay> shadows,
                          std::span<Cast> casts) {
  if (frame.lights.areas().size() == 0) return;
  std::array<uint32_t, LightProbe::kMostAtOnce> places;
  std::array<LightProbe, LightProbe::kMostAtOnce> probes;
  for (uint32_t next = 0; next < casts.size();) {
    size_t count = 0;
    for (; next < casts.size() && count < places.size(); ++next) {
      prefetch_after(casts, next);
      prefetch_after(shadows, next);
      places[count] = next;
      count += size_t{casts[next].hit.kind != Hit::Kind::kBlocked} &
               size_t{casts[next].cursor.site == kNoSite};
    }
    for (size_t i = 0; i < count; ++i) {
      const ShadowRay& shadow = shadows[places[i]];
      probes[i] = {&casts[places[i]].ray, shadow.leg().distance, frame.time_for_lights(shadow.key)};
    }
    for (const int i : Bits(screen_for_lights(frame.lights.areas(), {probes.data(), count}, 1)))
      block_by_shot_lights(frame, shadows[places[i]], casts[places[i]].hit);
  }
}

}  // namespace ferry
