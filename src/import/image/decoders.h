#pragma once

#include "import/image/texel_writer.h"

namespace ferry {

// One family of file formats. `probe` counts the memory that the decoder itself needs, and `decode`
// is called only on a file whose header has passed Ferry's limits.
struct ImageDecoder {
  ImageHeader (*probe)(const ByteSource& file);
  void (*decode)(const ByteSource& file, TexelWriter& writer);
};

extern const ImageDecoder kExrDecoder;
extern const ImageDecoder kJpegDecoder;
extern const ImageDecoder kPfmDecoder;
extern const ImageDecoder kPngDecoder;
extern const ImageDecoder kStbDecoder;  // TGA and Radiance HDR.
extern const ImageDecoder kTiffDecoder;

}  // namespace ferry
