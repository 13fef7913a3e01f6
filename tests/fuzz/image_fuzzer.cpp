// Any image file is refused, or becomes a texture.

#define STB_IMAGE_WRITE_IMPLEMENTATION
#define STB_IMAGE_WRITE_STATIC
#include <stb/stb_image_write.h>

#include "fuzz/fuzzer.h"
#include "import/image_file.h"
#include "render/image/exr.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

constexpr int kWidth = 9;
constexpr int kHeight = 5;
constexpr uint64_t kMostTexels = 1 << 16;  // More would only be slow.

void attempt(ByteView input) {
  const ByteSource file = ByteSource::of_memory(copy_of(input), "the image");
  const ImageHeader header = probe_image(file);
  if (uint64_t{header.width} * header.height > kMostTexels) return;
  using enum ImageUse::Kind;
  for (const ImageUse::Kind kind : {kColor, kBytes, kScalar, kCoverage}) decode_image(file, {kind});
}

std::vector<Bytes> seeds() {
  std::vector<uint8_t> samples;
  for (int i = 0; i < kWidth * kHeight * 4; ++i) samples.push_back(i / 12 * 17);
  const std::vector<float> values(samples.begin(), samples.end());
  const auto add = [](void* file, void* data, int size) {
    append(*static_cast<Bytes*>(file), {static_cast<uint8_t*>(data), static_cast<size_t>(size)});
  };
  std::vector<Bytes> all;
  for (int channels = 1; channels <= 4; ++channels) {
    stbi_write_png_to_func(add, &all.emplace_back(), kWidth, kHeight, channels, samples.data(), 0);
    stbi_write_tga_with_rle = channels % 2;
    stbi_write_tga_to_func(add, &all.emplace_back(), kWidth, kHeight, channels, samples.data());
  }
  stbi_write_hdr_to_func(add, &all.emplace_back(), kWidth, kHeight, 3, values.data());
  all.push_back(seed_file("baseline.jpg"));
  all.push_back(seed_file("progressive.jpg"));
  all.push_back(copy_of("PF\n2 2\n-1.0\n"));
  append(all.back(), bytes_of(values).first(48));
  const std::vector<float> plane(values.begin(), values.begin() + ptrdiff_t{kWidth} * kHeight);
  all.push_back(encode_exr({.width = kWidth,
                            .height = kHeight,
                            .window = {0, 0, kWidth, kHeight},
                            .channels = {{"R", plane}, {"G", plane}, {"B", plane}}}));
  for (const char* name : {"tiled.exr", "bytes.tx", "planar_half.tx", "strips.tif"})
    all.push_back(seed_file(name));
  return all;
}

}  // namespace

const Target kTarget{attempt, seeds};

}  // namespace ferry::fuzz
