#include "live/preview/levels.h"

#include "shading/shot/shot_size.h"

namespace ferry {
namespace {

constexpr uint64_t kCoarsePixels = uint64_t{256} * 144;
constexpr uint64_t kMostPixels = uint64_t{2048} * 1152;
constexpr uint32_t kMiddleGain =
    3;  // The middle level has about this many times the coarse one's rows.
constexpr uint32_t kMiddleSamples = 2;

// By how much the sides must be divided for the window to have no more than so many pixels.
uint32_t divisor_for(const Shot& shot, uint64_t pixels) {
  uint32_t divisor = 1;
  while (shot.window().area() > pixels * divisor * divisor) ++divisor;
  return divisor;
}

Shot reduced(Shot shot, uint32_t divisor, uint32_t samples) {
  const auto side = [&](uint32_t pixels) { return max((pixels + divisor / 2) / divisor, 1U); };
  set_resolution(shot, side(shot.width), side(shot.height));
  shot.samples = min(samples, shot.samples);
  return shot;
}

}  // namespace

std::vector<Shot> levels_of(const Shot& shot) {
  const uint32_t coarse = divisor_for(shot, kCoarsePixels);
  const uint32_t middle = (coarse + kMiddleGain - 1) / kMiddleGain;
  const uint32_t fine = divisor_for(shot, kMostPixels);
  std::vector<Shot> levels;
  if (coarse > fine || shot.samples > 1) levels.push_back(reduced(shot, coarse, 1));
  if (middle > fine) levels.push_back(reduced(shot, middle, kMiddleSamples));
  for (Shot& level : levels) level.light_cache = LightCacheMode::kOff;
  levels.push_back(reduced(shot, fine, shot.samples));
  return levels;
}

}  // namespace ferry
