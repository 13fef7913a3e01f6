#include "import/image/texel_writer.h"

#include <algorithm>

#include "base/error.h"

namespace ferry {

using Kind = ImageUse::Kind;

TexelWriter::TexelWriter(std::string name, const ImageHeader& header, ImageUse use)
    : name_(std::move(name)), use_(use), image_{header.width, header.height} {}

void TexelWriter::begin(TexelFormat color_format) {
  image_.format = use_.kind == Kind::kColor    ? color_format
                  : use_.kind == Kind::kScalar ? TexelFormat::kFloat
                                               : TexelFormat::kLinear8;
  image_.texels.resize(size_t{width()} * height());
}

uint32_t TexelWriter::encode(Rgba value) const {
  if (use_.kind != Kind::kColor) {
    const Vec3d c = to_double(Vec3f{value.color.r, value.color.g, value.color.b});
    value.color = Rgb::gray(static_cast<float>((c.x + c.y + c.z) / 3));
  }
  return encode_texel(image_.format, value);
}

template <typename Sample>
void TexelWriter::convert_integers(std::span<const Sample> samples) {
  constexpr uint32_t kTop = std::numeric_limits<Sample>::max();
  begin(use_.srgb ? TexelFormat::kSrgb8 : TexelFormat::kLinear8);
  FERRY_ASSERT(samples.size() == image_.texels.size() * 4);

  if (use_.kind == Kind::kColor) {
    auto* codes = reinterpret_cast<uint8_t*>(image_.texels.data());
    std::ranges::transform(samples, codes, [](uint32_t sample) {
      return static_cast<uint8_t>((sample * 255 + kTop / 2) / kTop);
    });
    return;
  }
  std::vector<float> linear(kTop + 1);
  for (uint32_t sample = 0; sample <= kTop; ++sample) {
    const float value = static_cast<float>(sample) / kTop;
    linear[sample] = use_.srgb ? srgb_to_linear(value) : value;
  }
  for (size_t i = 0; i < image_.texels.size(); ++i) {
    const Sample* s = &samples[i * 4];
    image_.texels[i] =
        encode({{linear[s[0]], linear[s[1]], linear[s[2]]}, static_cast<float>(s[3]) / kTop});
  }
}

void TexelWriter::write_integers(std::span<const uint8_t> samples) { convert_integers(samples); }
void TexelWriter::write_integers(std::span<const uint16_t> samples) { convert_integers(samples); }

void TexelWriter::write_floats(uint32_t y, std::span<const Rgba> values) {
  begin(TexelFormat::kRgbe);
  size_t index = size_t{y} * width();
  FERRY_ASSERT(index + values.size() <= image_.texels.size());
  for (const Rgba& value : values) {
    if (!is_finite(value.color) || !std::isfinite(value.alpha)) {
      throw BadInput("{}: the texel at ({}, {}) is NaN or infinite", name_, index % width(),
                     index / width());
    }
    image_.texels[index++] = encode(value);
  }
}

TexelImage TexelWriter::finish() && {
  const auto is_opaque = [](uint32_t texel) { return texel >> 24 == 0xff; };
  if (use_.kind == Kind::kCoverage && std::ranges::all_of(image_.texels, is_opaque)) {
    for (uint32_t& texel : image_.texels) texel = (texel & 0xff) * 0x01010101;
  }
  return std::move(image_);
}

}  // namespace ferry
