#pragma once

#include <fmt/format.h>

#include "shading/shot/shot_json.h"

namespace ferry {

// Returns a key for the camera, size and crop, which decide where each tile's rays go. What the
// farm has learned from one frame holds for the next of the same scene and view, whatever its
// lights.
inline std::string view_of(const Shot& shot) {
  const PixelRect window = shot.window();
  return fmt::format("{} {} {} {} {} {} {}", camera_to_json(shot.camera), shot.width, shot.height,
                     window.x0, window.y0, window.x1, window.y1);
}

}  // namespace ferry
