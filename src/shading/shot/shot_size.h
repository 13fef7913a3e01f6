#pragma once

#include "shading/shot/shot.h"

namespace ferry {

// A crop or an overscan goes on showing the same part of the picture. It is rounded outward, so a
// crop keeps at least one pixel.
inline void set_resolution(Shot& shot, uint32_t width, uint32_t height) {
  if (const std::optional<PixelRect> crop = shot.crop) {
    shot.crop = {crop->x0 * width / shot.width, crop->y0 * height / shot.height,
                 (crop->x1 * width + shot.width - 1) / shot.width,
                 (crop->y1 * height + shot.height - 1) / shot.height};
  }
  shot.overscan = {divide_up(shot.overscan[0] * width, shot.width),
                   divide_up(shot.overscan[1] * height, shot.height)};
  shot.width = width;
  shot.height = height;
}

}  // namespace ferry
