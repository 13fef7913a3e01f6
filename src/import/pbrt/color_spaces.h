#pragma once

#include <array>
#include <string_view>

#include "base/math/vector.h"

namespace ferry::pbrt {

// What the ColorSpace directive can name, apart from "srgb".
struct WideSpace {
  std::string_view name;
  std::array<Vec3d, 3> to_rec709;  // By rows.
};

// ACES's white is matched by the Bradford transform, as in OpenColorIO's configs.
inline constexpr std::array<WideSpace, 3> kWideSpaces = {{
    {"dci-p3",
     {{{1.2249402, -0.2249402, 0},
       {-0.0420570, 1.0420570, 0},
       {-0.0196376, -0.0786360, 1.0982736}}}},
    {"rec2020",
     {{{1.6604910, -0.5876411, -0.0728499},
       {-0.1245505, 1.1328999, -0.0083494},
       {-0.0181508, -0.1005789, 1.1187297}}}},
    {"aces2065-1",
     {{{2.5216862, -1.1341310, -0.3875552},
       {-0.2764799, 1.3727191, -0.0962392},
       {-0.0153781, -0.1529753, 1.1683534}}}},
}};

}  // namespace ferry::pbrt
