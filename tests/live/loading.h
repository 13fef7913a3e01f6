#pragma once

#include "live/loaded_shot.h"

namespace ferry {

// What `ferry live` makes of a shot file's text, over a scene with that one shot.
inline LoadedShot load(const std::string& text, const Shot& scenes,
                       std::optional<double> frame = {}) {
  const NamedShot named{"default", shot_to_json(scenes)};
  LaidShot laid =
      ShotText(text, "the test").lay_over({&named, 1}, {.frame = frame, .wants_origins = true});
  return {.shot = std::move(laid.shot), .origins = std::move(laid.origins), .frame = laid.frame};
}

}  // namespace ferry
