#pragma once

#include "base/texel_image.h"
#include "import/byte_source.h"

namespace ferry {

inline constexpr uint64_t kMaxIesBytes = 16 << 20;

// Reads an IES LM-63 file of any edition from 1986 to 2019, with type C photometry. The result is
// the image of candelas that IesProfile takes, and is under a megabyte whatever the file says. Its
// grid holds exactly every vertical angle that is a multiple of a quarter of a degree, and every
// horizontal one that is a multiple of 1.25. Tilt and the luminaire's size are ignored. Throws
// BadInput, naming the file.
//
// With `kUnitMean` the candelas are divided by their mean, so that the profile shapes a light and
// keeps its energy. As in USD, that mean is over a hemisphere if the file lists no more than one.
//
// A positive `angle_scale` then widens the profile about the vertical angle 0, and a negative one
// about 180, as USD's angleScale does.
enum class IesScale { kCandelas, kUnitMean };
TexelImage decode_ies(const ByteSource& file, IesScale scale = IesScale::kCandelas,
                      double angle_scale = 0);

}  // namespace ferry
