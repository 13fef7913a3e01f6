#pragma once

#include <cstdint>

namespace ferry {

struct Pixel {
  uint16_t x = 0;
  uint16_t y = 0;

  friend bool operator==(Pixel, Pixel) = default;
};

// Pixels, from the top left, ends excluded.
struct PixelRect {
  uint32_t x0 = 0;
  uint32_t y0 = 0;
  uint32_t x1 = 0;
  uint32_t y1 = 0;

  uint32_t width() const { return x1 - x0; }
  uint32_t height() const { return y1 - y0; }
  uint64_t area() const { return uint64_t{width()} * height(); }
  friend bool operator==(const PixelRect&, const PixelRect&) = default;
};

}  // namespace ferry
