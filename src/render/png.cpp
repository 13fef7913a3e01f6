#include "render/png.h"

#include <png.h>
#include <tbb/parallel_for.h>

#include <cstring>

#include "base/error.h"
#include "base/texel_image.h"
#include "render/tone_map.h"

namespace ferry {
namespace {

Bytes srgb_codes(const Image& image) {
  const ChannelTriple denoised = color_channels(kDenoisedLayer);
  const std::vector<Rgb> light =
      image.colors(image.channels.contains(denoised[0]) ? denoised : color_channels(""));
  Bytes codes(light.size() * 3);
  tbb::parallel_for(size_t{0}, light.size(), [&](size_t i) {
    const uint32_t texel = encode_texel(TexelFormat::kSrgb8, {tone_map(light[i])});
    std::memcpy(&codes[i * 3], &texel, 3);
  });
  return codes;
}

}  // namespace

Bytes encode_png(const Image& image) {
  png_image header{.version = PNG_IMAGE_VERSION,
                   .width = image.window.width(),
                   .height = image.window.height(),
                   .format = PNG_FORMAT_RGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(header);
  Bytes bytes(size);
  if (png_image_write_to_memory(&header, bytes.data(), &size, /*convert_to_8_bit=*/0,
                                srgb_codes(image).data(), /*row_stride=*/0, nullptr) == 0) {
    throw Failure("cannot make a PNG of {}x{}: {}", header.width, header.height, header.message);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace ferry
