#pragma once

#include <optional>
#include <string_view>

#include "base/math/transform.h"
#include "base/texel_image.h"
#include "shading/color_space.h"

// The colour spaces that source files name, and the way from each to linear Rec. 709.
namespace ferry {

// From a stored value to light: ((value + bias) / (1 + bias)) ^ gamma. One that has a bias is
// straight near zero, as sRGB's is.
struct TransferCurve {
  double gamma = 1;
  double bias = 0;

  float decode(float value) const;
  friend bool operator==(const TransferCurve&, const TransferCurve&) = default;
};

inline constexpr TransferCurve kSrgbCurve{2.4, 0.055};

struct SourceSpace {
  Chromaticities primaries = kRec709Primaries;
  TransferCurve curve;

  // Whether the primaries are those, to the digits that files state them with.
  bool has_primaries(const Chromaticities& others) const;
  // Of linear colours. Whites are matched by the Bradford transform, as in OpenColorIO's configs.
  // Nothing if the primaries span no colours.
  std::optional<Matrix3d> to_rec709() const;
};

// By a name of USD, MaterialX, the Color Interop Forum, or the usual configs of OpenColorIO. Case
// and punctuation do not count. Data, which is never converted, has the default space.
std::optional<SourceSpace> find_source_space(std::string_view name);

// `image` has the values of a file in that space, as they are stored. The result is in `format`.
TexelImage converted(TexelImage image, const SourceSpace& space, TexelFormat format);

}  // namespace ferry
