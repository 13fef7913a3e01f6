#include "import/image/texel_writer.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {

using Kind = ImageUse::Kind;

TexelWriter::TexelWriter(std::string name, const ImageHeader& header, ImageUse use)
    : name_(std::move(name)), use_(use), image_{header.width, header.height} {}

bool TexelWriter::keeps_color() const {
  return use_.kind == Kind::kColor || use_.kind == Kind::kBytes;
}

std::span<uint32_t> TexelWriter::begin(bool from_floats, uint32_t y, size_t count) {
  image_.format = use_.kind == Kind::kScalar                 ? TexelFormat::kFloat
                  : use_.kind == Kind::kColor && from_floats ? TexelFormat::kRgbe
                  : keeps_color() && use_.srgb               ? TexelFormat::kSrgb8
                                                             : TexelFormat::kLinear8;
  image_.texels.resize(size_t{width()} * height());
  FERRY_ASSERT(size_t{y} * width() + count <= image_.texels.size());
  return std::span(image_.texels).subspan(size_t{y} * width(), count);
}

uint32_t TexelWriter::encode(Rgba value) {
  if (value.alpha != 1) is_opaque_ = false;
  if (use_.channel != ImageUse::kMean) {
    value.color = Rgb::gray(value[use_.channel]);
  } else if (!keeps_color()) {
    const Vec3d c = to_double(Vec3f{value.color.r, value.color.g, value.color.b});
    value.color = Rgb::gray(static_cast<float>((c.x + c.y + c.z) / 3));
  }
  return encode_texel(image_.format, value);
}

template <typename Sample>
void TexelWriter::convert_integers(uint32_t y, std::span<const Sample> samples) {
  constexpr uint32_t kTop = std::numeric_limits<Sample>::max();
  // In eight linear bits, a dark colour would be black.
  const bool keeps_range = sizeof(Sample) > 1 && use_.kind == Kind::kColor && !use_.srgb;
  const std::span<uint32_t> texels = begin(keeps_range, y, samples.size() / 4);
  if (keeps_color() && !keeps_range) {
    std::ranges::transform(samples, reinterpret_cast<uint8_t*>(texels.data()), [](uint32_t sample) {
      return static_cast<uint8_t>((sample * 255 + kTop / 2) / kTop);
    });
    return;
  }
  while (linear_.size() <= kTop) {
    const float value = static_cast<float>(linear_.size()) / kTop;
    linear_.push_back(use_.srgb ? srgb_to_linear(value) : value);
  }
  for (size_t i = 0; i < texels.size(); ++i) {
    const Sample* s = &samples[i * 4];
    const float alpha = use_.srgb_alpha ? linear_[s[3]] : static_cast<float>(s[3]) / kTop;
    texels[i] = encode({{linear_[s[0]], linear_[s[1]], linear_[s[2]]}, alpha});
  }
}

void TexelWriter::write_integers(uint32_t y, std::span<const uint8_t> samples) {
  convert_integers(y, samples);
}

void TexelWriter::write_integers(uint32_t y, std::span<const uint16_t> samples) {
  convert_integers(y, samples);
}

void TexelWriter::write_floats(uint32_t y, std::span<const Rgba> values) {
  const std::span<uint32_t> texels = begin(true, y, values.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (!is_finite(values[i].color) || !std::isfinite(values[i].alpha)) {
      throw BadInput("{}: the texel at ({}, {}) is NaN or infinite", name_, i % width(),
                     y + i / width());
    }
    texels[i] = encode(values[i]);
  }
}

TexelImage TexelWriter::finish() && {
  const auto is_full = [](uint32_t texel) { return texel >> 24 == 0xff; };
  if (use_.kind == Kind::kCoverage && std::ranges::all_of(image_.texels, is_full)) {
    for (uint32_t& texel : image_.texels) texel = (texel & 0xff) * 0x01010101;
  }
  return std::move(image_);
}

}  // namespace ferry
