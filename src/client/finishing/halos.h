#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/math/pixel.h"
#include "base/math/rgb.h"

namespace ferry {

// Denoises, in place, the pixels of a rectangle of the picture.
using DenoiseAgain = std::function<void(const PixelRect& rect, std::vector<Rgb>& pixels)>;

// The denoiser spreads a little of a light over the pixels around it, which shows if the light is
// hundreds of times as bright as those. So their noisy values are denoised again with the light
// painted out, and they keep the darker result. A picture with no such light costs no second pass.
// Both pictures cover `window`, which starts at 0,0. See journal/denoised-layers.md.
void remove_halos(const PixelRect& window, std::span<const Rgb> noisy, std::span<Rgb> denoised,
                  const DenoiseAgain& denoise_again);

}  // namespace ferry
