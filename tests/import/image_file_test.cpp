#include "import/image_file.h"

#include <gmock/gmock.h>

#define STB_IMAGE_WRITE_IMPLEMENTATION
#define STB_IMAGE_WRITE_STATIC
#include <stb/stb_image_write.h>

#include "base/error.h"
#include "render/image/exr.h"

namespace ferry {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr int kWidth = 40;
constexpr int kHeight = 24;

void append(void* file, void* data, int size) {
  auto& bytes = *static_cast<Bytes*>(file);
  bytes.insert(bytes.end(), static_cast<uint8_t*>(data), static_cast<uint8_t*>(data) + size);
}

// Red grows to the right and green downward.
Bytes ramp(int channels) {
  Bytes samples;
  for (int i = 0; i < kWidth * kHeight; ++i) {
    const std::array<int, 4> texel{i % kWidth * 6, i / kWidth * 10, 77, 200};
    samples.insert(samples.end(), texel.begin(), texel.begin() + channels);
  }
  return samples;
}

Bytes png(int channels) {
  Bytes file;
  stbi_write_png_to_func(append, &file, kWidth, kHeight, channels, ramp(channels).data(), 0);
  return file;
}

Bytes tga(bool run_lengths) {
  Bytes file;
  stbi_write_tga_with_rle = run_lengths ? 1 : 0;
  stbi_write_tga_to_func(append, &file, kWidth, kHeight, 4, ramp(4).data());
  return file;
}

Bytes jpeg() {
  Bytes file;
  stbi_write_jpg_to_func(append, &file, kWidth, kHeight, 3, ramp(3).data(), 100);
  return file;
}

Bytes hdr() {
  const Bytes samples = ramp(3);
  const std::vector<float> values(samples.begin(), samples.end());
  Bytes file;
  stbi_write_hdr_to_func(append, &file, kWidth, kHeight, 3, values.data());
  return file;
}

Bytes pfm(const std::string& header, const std::vector<float>& values) {
  const std::string text = header + std::string(text_of(bytes_of(values)));
  return {text.begin(), text.end()};
}

TexelImage decode(Bytes file, ImageUse use = kColorImage) {
  return decode_image(ByteSource::of_memory(std::move(file), "picture"), use);
}

TEST(ImageFile, LosslessFormatsKeepEveryCode) {
  for (const Bytes& file : {png(4), tga(false), tga(true)}) {
    const TexelImage image = decode(file);
    EXPECT_EQ(image.format, TexelFormat::kSrgb8);
    EXPECT_EQ(image.width, kWidth);
    EXPECT_TRUE(std::ranges::equal(bytes_of(image.texels), ramp(4)));
  }
}

TEST(ImageFile, JpegIsCloseAndOpaque) {
  const Rgba texel = decode(jpeg(), {.srgb = false}).at(30, 5);
  EXPECT_NEAR(texel.color.r * 255, 180, 3);
  EXPECT_NEAR(texel.color.g * 255, 50, 3);
  EXPECT_EQ(texel.alpha, 1);
}

TEST(ImageFile, AJpegsHuffmanTableMayNotOverflow) {
  Bytes file = jpeg();
  std::fill_n(&file[text_of(file).find("\xff\xc4") + 5], 16, 0xff);
  EXPECT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("Huffman")));
}

TEST(ImageFile, HdrKeepsBrightValues) {
  EXPECT_EQ(decode(hdr()).at(30, 5).color, (Rgb{180, 50, 77}));
}

TEST(ImageFile, PfmRowsRunFromTheBottomInEitherByteOrder) {
  constexpr ImageUse kHeights{ImageUse::Kind::kScalar};
  const TexelImage little = decode(pfm("Pf\n1 2\n-2.0\n", {0.1f, -3}), kHeights);
  EXPECT_EQ(little.at(0, 0).color.r, -6);
  EXPECT_EQ(little.at(0, 1).color.r, 0.2f);
  const float swapped_one = std::bit_cast<float>(0x0000803f);
  EXPECT_EQ(decode(pfm("PF\n1 1\n1\n", {0, swapped_one, 0})).at(0, 0).color, (Rgb{0, 1, 0}));
}

TEST(ImageFile, ScalarsFollowTheStatedCurve) {
  const float code = 180.0f / 255;
  EXPECT_EQ(decode(png(1), {ImageUse::Kind::kScalar, false}).at(30, 0).color.r, code);
  EXPECT_NEAR(decode(png(1), {ImageUse::Kind::kScalar, true}).at(30, 0).color.r, 0.4564, 1e-4);
}

TEST(ImageFile, CoverageIsAlphaOrElseGray) {
  constexpr ImageUse kCoverage{ImageUse::Kind::kCoverage, false};
  EXPECT_EQ(decode(png(4), kCoverage).at(30, 0).alpha, 200.0f / 255);
  EXPECT_EQ(decode(png(1), kCoverage).at(30, 0).alpha, 180.0f / 255);
}

TEST(ImageFile, EveryTruncationIsRefused) {
  for (Bytes file :
       {png(3), tga(false), tga(true), jpeg(), hdr(), pfm("Pf\n2 2\n-1\n", {1, 2, 3, 4})}) {
    while (!file.empty()) {
      file.pop_back();
      ASSERT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("picture")))
          << file.size();
    }
  }
}

TEST(ImageFile, NanIsRefusedWithItsPlace) {
  const Bytes file = pfm("Pf\n2 1\n-1\n", {1, std::nanf("")});
  EXPECT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("(1, 0) is NaN")));
}

TEST(ImageFile, AHeaderThatClaimsTooMuchIsRefusedBeforeDecoding) {
  const auto probe_with_side = [](uint8_t high_byte) {
    Bytes file = tga(false);
    file[13] = file[15] = high_byte;
    probe_image(ByteSource::of_memory(file, "picture"));
  };
  EXPECT_THAT([&] { probe_with_side(0xff); }, ThrowsMessage<BadInput>(HasSubstr("too large")));
  EXPECT_THAT([&] { probe_with_side(0x40); }, ThrowsMessage<BadInput>(HasSubstr("cut short")));
}

TEST(ImageFile, APngChunksLengthIsNotBelieved) {
  Bytes file = png(3);
  file[text_of(file).find("IDAT") - 4] = 0x20;
  EXPECT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("picture")));
}

TEST(ImageFile, APngWithADamagedTexelIsRefused) {
  Bytes file = png(3);
  file[text_of(file).find("IEND") - 16] ^= 1;
  EXPECT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("not a sound PNG")));
}

TEST(ImageFile, APngMayStartWithAnEmptyChunk) {
  Bytes file = png(4);
  const Bytes empty{0, 0, 0, 0, 'I', 'D', 'A', 'T', 0x35, 0xaf, 0x06, 0x1e};
  const auto first = static_cast<ptrdiff_t>(text_of(file).find("IDAT")) - 4;
  file.insert(file.begin() + first, empty.begin(), empty.end());
  EXPECT_TRUE(std::ranges::equal(bytes_of(decode(file).texels), ramp(4)));
}

TEST(ImageFile, AnExrsTilesMayNotDwarfIt) {
  const auto probe_with_tiles = [](uint32_t rows) {
    Bytes file =
        encode_exr({.width = 1, .height = 1, .window = {0, 0, 1, 1}, .channels = {{"Y", {1}}}});
    const std::array<uint32_t, 3> size_and_sides{9, 4, rows};
    const std::string attribute = std::string("tiles\0tiledesc\0", 15) +
                                  std::string(text_of(bytes_of<uint32_t>(size_and_sides))) + '\0';
    file.insert(file.begin() + 8, attribute.begin(), attribute.end());
    return probe_image(ByteSource::of_memory(file, "picture"));
  };
  EXPECT_GT(probe_with_tiles(1024).memory, 4 * 1024 * sizeof(float));
  EXPECT_THAT([&] { probe_with_tiles(1 << 27); }, ThrowsMessage<BadInput>(HasSubstr("tiles")));
}

TEST(ImageFile, AnExrsAttributeMayNotHideAnother) {
  using namespace std::string_literals;
  Bytes file =
      encode_exr({.width = 1, .height = 1, .window = {0, 0, 1, 1}, .channels = {{"Y", {1}}}});
  const std::string hidden = "b\0odd\0\0\0\0\x70"s;
  const std::string attribute = "a\0int\0\x0e\0\0\0\0\0\0\0"s + hidden;
  file.insert(file.begin() + 8, attribute.begin(), attribute.end());
  EXPECT_THAT([&] { decode(file); }, ThrowsMessage<BadInput>(HasSubstr("wrong size")));
}

TEST(ImageFile, TheSizesInEveryPartOfAnExrAreChecked) {
  using namespace std::string_literals;
  const std::string file =
      "v/1\x01\x02\x10\0\0"s + "a\0int\0\x04\0\0\0\0\0\0\0\0"s + "b\0odd\0\0\0\0\x70"s;
  EXPECT_THAT(
      [&] {
        probe_image(ByteSource::of_memory({file.begin(), file.end()}, "picture"));
      },
      ThrowsMessage<BadInput>(HasSubstr("cut short")));
}

TEST(ImageFile, AMissingFileIsNamed) {
  EXPECT_THAT([] { ByteSource::of_file("no/such.png"); },
              ThrowsMessage<BadInput>(HasSubstr("no/such.png")));
}

TEST(ImageFile, ATgaMayStartAtItsRight) {
  const TexelImage image =
      decode(Bytes{0, 0, 3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 0, 1, 0, 8, 0x10, 255, 0});
  EXPECT_EQ(image.at(0, 0).color.g, 0);
  EXPECT_EQ(image.at(1, 0).color.g, 1);
}

TEST(ImageFile, AnExrThatIsCroppedToOneTexelIsNotTakenToBeCutShort) {
  const Bytes file =
      encode_exr({.width = 8192, .height = 8192, .window = {0, 0, 1, 1}, .channels = {{"Y", {1}}}});
  EXPECT_EQ(probe_image(ByteSource::of_memory(file, "a.exr")).width, 8192);
}

TEST(ImageFile, AnExrIsItsDisplayWindowWhateverItsDataWindow) {
  const TexelImage cropped = decode(
      encode_exr({.width = 4, .height = 3, .window = {1, 1, 3, 2}, .channels = {{"Y", {1, 2}}}}));
  ASSERT_EQ(std::pair(cropped.width, cropped.height), std::pair(4U, 3U));
  for (uint32_t i = 0; i < 12; ++i)
    EXPECT_EQ(cropped.at(i % 4, i / 4).color.g, i == 5 ? 1 : i == 6 ? 2 : 0);

  const TexelImage overscanned = decode(encode_exr(
      {.width = 1, .height = 1, .window = {0, 0, 2, 2}, .channels = {{"Y", {1, 2, 4, 8}}}}));
  EXPECT_EQ(overscanned.texels.size(), 1);
  EXPECT_EQ(overscanned.at(0, 0).color.g, 1);
}

}  // namespace
}  // namespace ferry
