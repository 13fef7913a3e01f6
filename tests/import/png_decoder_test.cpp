#include <gtest/gtest.h>
#include <png.h>

#include "import/image_file.h"

namespace ferry {
namespace {

constexpr uint32_t kSide = 11;

struct Layout {
  int color_type = PNG_COLOR_TYPE_GRAY;
  int bits = 8;
  int interlace = PNG_INTERLACE_NONE;
};

uint32_t code_at(uint32_t x, uint32_t y, int bits) { return (x * 4099 + y * 257) % (1u << bits); }

// A PNG of one channel, with code_at in it. A palette maps each code to the gray of that code. The
// code 1 is transparent.
Bytes encode(const Layout& layout) {
  Bytes file;
  png_structp png = png_create_write_struct(PNG_LIBPNG_VER_STRING, nullptr, nullptr, nullptr);
  png_infop info = png_create_info_struct(png);
  const auto append = [](png_structp to, uint8_t* data, size_t size) {
    std::copy_n(data, size, std::back_inserter(*static_cast<Bytes*>(png_get_io_ptr(to))));
  };
  png_set_write_fn(png, &file, append, [](png_structp) {});
  png_set_IHDR(png, info, kSide, kSide, layout.bits, layout.color_type, layout.interlace, 0, 0);
  png_set_gAMA(png, info, 0.3);
  if (layout.color_type == PNG_COLOR_TYPE_PALETTE) {
    std::vector<png_color> palette;
    for (int code = 0; code < 1 << layout.bits; ++code) {
      const auto gray = static_cast<uint8_t>(code * 255 / ((1 << layout.bits) - 1));
      palette.push_back({gray, gray, gray});
    }
    png_set_PLTE(png, info, palette.data(), static_cast<int>(palette.size()));
  }
  const std::array<uint8_t, 2> alphas{255, 0};
  const png_color_16 clear{.gray = 1};
  png_set_tRNS(png, info, alphas.data(), alphas.size(), &clear);
  png_write_info(png, info);
  png_set_packing(png);
  for (int pass = png_set_interlace_handling(png); pass > 0; --pass) {
    for (uint32_t y = 0; y < kSide; ++y) {
      Bytes row;
      for (uint32_t x = 0; x < kSide; ++x) {
        if (layout.bits == 16) row.push_back(code_at(x, y, 16) >> 8);
        row.push_back(code_at(x, y, layout.bits) & 0xff);
      }
      png_write_row(png, row.data());
    }
  }
  png_write_end(png, nullptr);
  png_destroy_write_struct(&png, &info);
  return file;
}

void expect_codes(const Layout& layout) {
  const ByteSource file = ByteSource::of_memory(encode(layout), "picture");
  const TexelImage grays = decode_image(file, {ImageUse::Kind::kScalar, false});
  const TexelImage colors = decode_image(file, kColorImage);
  const auto largest = static_cast<float>((1 << layout.bits) - 1);
  for (uint32_t y = 0; y < kSide; ++y) {
    for (uint32_t x = 0; x < kSide; ++x) {
      const uint32_t code = code_at(x, y, layout.bits);
      ASSERT_NEAR(grays.at(x, y).color.r * largest, static_cast<float>(code), 0.05);
      ASSERT_EQ(colors.at(x, y).alpha, code == 1 ? 0 : 1);
    }
  }
}

TEST(PngDecoder, EveryDepthPaletteAndInterlacingGivesTheFilesOwnCodes) {
  for (const int interlace : {PNG_INTERLACE_NONE, PNG_INTERLACE_ADAM7}) {
    for (const int bits : {1, 2, 4, 8, 16}) {
      SCOPED_TRACE(testing::Message() << bits << " bits, interlace " << interlace);
      expect_codes({PNG_COLOR_TYPE_GRAY, bits, interlace});
      if (bits <= 8) expect_codes({PNG_COLOR_TYPE_PALETTE, bits, interlace});
    }
  }
}

}  // namespace
}  // namespace ferry
