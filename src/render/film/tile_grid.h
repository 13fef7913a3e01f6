#pragma once

#include "base/math/math.h"
#include "base/math/pixel.h"

namespace ferry {

// A window cut into square tiles, numbered in rows. Those on its right and bottom may be smaller.
class TileGrid {
 public:
  TileGrid(const PixelRect& window, uint32_t side)
      : window_(window),
        side_(side),
        columns_(divide_up(window.width(), side)),
        rows_(divide_up(window.height(), side)) {}

  uint32_t columns() const { return columns_; }
  uint32_t rows() const { return rows_; }
  uint32_t count() const { return columns_ * rows_; }

  uint32_t tile_of(Pixel pixel) const {
    return (pixel.y - window_.y0) / side_ * columns_ + (pixel.x - window_.x0) / side_;
  }
  PixelRect rect(uint32_t tile) const {
    const uint32_t x = window_.x0 + tile % columns_ * side_;
    const uint32_t y = window_.y0 + tile / columns_ * side_;
    return {x, y, min(x + side_, window_.x1), min(y + side_, window_.y1)};
  }

 private:
  PixelRect window_;
  uint32_t side_;
  uint32_t columns_;
  uint32_t rows_;
};

}  // namespace ferry
