#pragma once

#include "import/image/texel_writer.h"

namespace ferry {

// One family of file formats. `probe` counts the memory that the decoder itself needs, and `decode`
// is called only on a file whose header has passed Ferry's limits.
struct ImageDecoder {
  ImageHeader (*probe)(const ByteSource& file);
  void (*decode)(const ByteSource& file, TexelWriter& writer);
};

// maketx and oiiotool may leave the tags of their source on an image that they convert, but they
// note their command line in it. Returns the colour space that it last converted to, in lower case.
std::string converted_to(const std::string& software);
// That space, if it is known. A conversion to raw data changes nothing, and so says nothing.
std::optional<SourceSpace> space_converted_to(const std::string& software);

extern const ImageDecoder kExrDecoder;
extern const ImageDecoder kJpegDecoder;
extern const ImageDecoder kPfmDecoder;
extern const ImageDecoder kPngDecoder;
extern const ImageDecoder kStbDecoder;  // TGA and Radiance HDR.
extern const ImageDecoder kTiffDecoder;

}  // namespace ferry
