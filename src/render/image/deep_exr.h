#pragma once

#include <ImfDeepScanLineInputPart.h>
#include <ImfDeepScanLineOutputFile.h>

#include "render/image/deep_image.h"

// Translates between a deep Image and OpenEXR's deep scan lines, for the writer and the reader.
namespace ferry {

// A row is compressed by itself, and each thread has buffers for two.
inline constexpr int kMostDeepThreads = 4;
inline constexpr uint32_t kDeepRowsAtOnce = 2 * kMostDeepThreads;

Imf::Header deep_exr_header(const Image& image);
// Whether the header is of deep scan lines that have the channels of Ferry's, and no others.
bool is_like_deep_exr_header(const Imf::Header& header);

// The file's next rows, which are all of that image's.
void write_deep_rows(const Image& image, Imf::DeepScanLineOutputFile& file);
// Fills whichever deep channels `rows` has. Its window is as wide as the file's, whose overscan is
// given. Throws BadInput for a pixel with too many samples.
void read_deep_rows(Imf::DeepScanLineInputPart& file, Overscan overscan, Image& rows);

}  // namespace ferry
