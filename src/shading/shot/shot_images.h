#pragma once

#include "shading/shot/shot.h"

namespace ferry {

// What kind of file a shot names. Each travels with the shot as an image blob.
enum class ShotFile : uint8_t { kPicture, kIesProfile, kSky, kEqualAreaSky };

// Calls `visit(name, kind)` for each place where a shot, const or not, names a file or its blob.
void for_each_image(auto& shot, auto visit) {
  const auto visit_if_named = [&](auto& name, ShotFile kind) {
    if (!name.empty()) visit(name, kind);
  };
  for (auto& light : shot.lights) {
    if (auto* environment = std::get_if<EnvironmentLight>(&light.source)) {
      const bool is_equal_area = environment->mapping == EnvironmentLight::Mapping::kEqualArea;
      visit_if_named(environment->image, is_equal_area ? ShotFile::kEqualAreaSky : ShotFile::kSky);
    } else if (auto* spot = std::get_if<SpotLight>(&light.source)) {
      visit_if_named(spot->ies, ShotFile::kIesProfile);
      visit_if_named(spot->gobo, ShotFile::kPicture);
    } else if (auto* area = std::get_if<AreaLight>(&light.source)) {
      visit_if_named(area->beam.ies, ShotFile::kIesProfile);
      if (auto* rectangle = std::get_if<RectangleShape>(&area->shape))
        visit_if_named(rectangle->image, ShotFile::kPicture);
    }
  }
}

}  // namespace ferry
