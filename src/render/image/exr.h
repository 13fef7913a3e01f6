#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "render/image/image.h"

// EXR files that name their colour space. The frame is the display window, and a crop or an
// overscan is the data window. A deep image (deep_image.h) has deep scan lines, and only one form.
namespace ferry {

// One part, without loss, whatever form the image asks for.
Bytes encode_exr(const Image& image);
// In the image's own form. The file appears whole, or not at all.
void write_exr(const Image& image, const std::filesystem::path& path);
// The same, for an image that has no pixels. `fill` is given its bands, black and from the top
// down. Each but the last has a multiple of `least_rows`. To compress within `room`, it may use
// fewer threads, and go through the bands once for each few parts.
void write_exr_in_bands(const Image& header, uint32_t least_rows, const std::filesystem::path& path,
                        const std::function<void(Image& band)>& fill, uint64_t room = UINT64_MAX);
// The least room within which that can keep.
uint64_t least_exr_writing_bytes(const Image& header);
// How many rows of the image to hold at once: a multiple of `least`.
uint32_t rows_in_a_band(const Image& header, uint32_t least);
// The memory that `write_exr` takes on so many threads. Only the image's header counts.
uint64_t exr_writing_bytes(const Image& image, int threads);
// All that comes before the table of offsets, in a file of ZIP tiles that are in no set order.
Bytes encode_tiled_exr_header(const Image& image, uint32_t tile_side);
// The attributes of what `encode_exr` gave. Throws BadInput.
decltype(Image::attributes) exr_attributes(const std::string& encoded);

}  // namespace ferry
