#pragma once

#include <array>
#include <string_view>

namespace ferry::pbrt {

// What the ColorSpace directive can name, apart from "srgb".
struct WideSpace {
  std::string_view name;
  std::string_view usual_name;  // For `find_source_space`.
};

inline constexpr std::array<WideSpace, 3> kWideSpaces = {
    {{"dci-p3", "lin_p3d65"}, {"rec2020", "lin_rec2020"}, {"aces2065-1", "lin_ap0"}}};

}  // namespace ferry::pbrt
