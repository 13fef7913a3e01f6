#pragma once

#include <string>
#include <string_view>

#include "render/image/image.h"

namespace ferry {

// Adds what a shot goes without to what its scene does.
inline std::string allowed_in(std::string_view scenes, bool lacks_motion) {
  std::string allowed(scenes);
  if (lacks_motion && allowed.find("motion=") == allowed.npos)
    allowed += allowed.empty() ? "motion=1" : ",motion=1";
  return allowed;
}

// Records in an image's header what its scene was baked without, as `SceneIndex::allowed` has it.
// The image of a scene that lacks nothing has no such attribute.
inline void add_allowed_attribute(std::string_view allowed, Image& image) {
  if (!allowed.empty()) image.attributes["ferry:allowed"] = std::string(allowed);
}

}  // namespace ferry
