#pragma once

#include "base/bytes.h"
#include "render/image.h"

namespace ferry {

// The beauty of the image's window, tone mapped, as 8-bit colour that is marked as sRGB. It is
// opaque, since the sky shows where alpha is zero.
Bytes encode_png(const Image& image);

}  // namespace ferry
