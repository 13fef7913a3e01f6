#include "render/image/png.h"

#include <png.h>
#include <tbb/parallel_for.h>

#include "base/error.h"
#include "base/texel_image.h"
#include "render/image/layer_names.h"
#include "render/image/tone_map.h"

namespace ferry {
namespace {

constexpr float kWhiteCode = 255;

uint8_t code_of(float value) {
  return value > 0 ? static_cast<uint8_t>(std::rint(min(value, 1.0f) * kWhiteCode)) : 0;
}

const std::vector<float>& alpha_to_show(const Image& image) {
  return image.channels.at(image.channels.contains(kDenoisedAlpha) ? kDenoisedAlpha : "A");
}

Bytes codes_of(const Image& image, const DisplaySignal& signal) {
  const std::vector<float>& alpha = alpha_to_show(image);
  Bytes codes;
  codes.reserve(4 * alpha.size());
  for (size_t i = 0; i < alpha.size(); ++i) {
    for (int channel = 0; channel < 3; ++channel)
      codes.push_back(code_of(signal.colors[i][channel]));
    if (image.has_transparent_sky) codes.push_back(code_of(alpha[i]));
  }
  return codes;
}

}  // namespace

std::vector<Rgb> light_to_show(const Image& image) {
  const ChannelTriple denoised = color_channels(kDenoisedLayer);
  std::vector<Rgb> light =
      image.colors(image.channels.contains(denoised[0]) ? denoised : color_channels(""));
  if (!image.has_transparent_sky) return light;
  const std::vector<float>& alpha = alpha_to_show(image);
  for (size_t i = 0; i < light.size(); ++i) light[i] = alpha[i] > 0 ? light[i] / alpha[i] : Rgb{};
  return light;
}

DisplaySignal tone_mapped(const Image& image) {
  DisplaySignal signal{.colors = light_to_show(image)};
  tbb::parallel_for(size_t{0}, signal.colors.size(), [&](size_t i) {
    Rgb& color = signal.colors[i];
    const uint32_t texel =
        encode_texel(TexelFormat::kSrgb8, {tone_map(to_rec709(color, image.color_space))});
    for (int channel = 0; channel < 3; ++channel)
      color[channel] = static_cast<float>(texel >> 8 * channel & 0xff) / kWhiteCode;
  });
  return signal;
}

Bytes encode_png(const Image& image, const DisplaySignal& signal) {
  png_image header{.version = PNG_IMAGE_VERSION,
                   .width = image.window.width(),
                   .height = image.window.height(),
                   .format = image.has_transparent_sky ? PNG_FORMAT_RGBA : PNG_FORMAT_RGB,
                   .flags = signal.is_srgb ? 0U : PNG_IMAGE_FLAG_COLORSPACE_NOT_sRGB};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(header);
  Bytes bytes(size);
  if (png_image_write_to_memory(&header, bytes.data(), &size, /*convert_to_8_bit=*/0,
                                codes_of(image, signal).data(), /*row_stride=*/0, nullptr) == 0) {
    throw Failure("cannot make a PNG of {}x{}: {}", header.width, header.height, header.message);
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace ferry
