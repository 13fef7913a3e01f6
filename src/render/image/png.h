#pragma once

#include "base/bytes.h"
#include "render/image/image.h"

namespace ferry {

// What a display is sent for an image's window: values from 0 to 1, in the display's own encoding.
struct DisplaySignal {
  std::vector<Rgb> colors;
  bool is_srgb = true;
};

// The denoised layer if there is one, and else the beauty. Under a transparent sky it is divided by
// alpha, because a PNG's colours are not premultiplied.
std::vector<Rgb> light_to_show(const Image& image);

// The picture by Ferry's own tone curve, for an sRGB display.
DisplaySignal tone_mapped(const Image& image);

// Eight bits a channel. The file has the image's alpha only if its sky is transparent.
Bytes encode_png(const Image& image, const DisplaySignal& signal);

}  // namespace ferry
