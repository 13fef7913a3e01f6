#pragma once

#include <vector>

#include "base/hash.h"
#include "render/film/film_layout.h"
#include "render/image/image.h"

namespace ferry {

// The sums of a rectangle of pixels, in rows, over some samples of each, and the parts that hold
// what is not a sum.
class TileSums {
 public:
  TileSums(const PixelRect& rect, const FilmLayout& layout)
      : TileSums(rect, layout.channel_count()) {
    parts_ = layout.parts();
  }
  // Makes a tile that has no parts.
  TileSums(const PixelRect& rect, uint32_t channel_count)
      : rect_(rect), channel_count_(channel_count), sums_(rect.area() * channel_count) {}

  const PixelRect& rect() const { return rect_; }
  uint32_t channel_count() const { return channel_count_; }
  std::span<Sum> sums() { return sums_; }
  std::span<const Sum> sums() const { return sums_; }

  FilmParts& parts() { return parts_; }
  const FilmParts& parts() const { return parts_; }

  // Some whole rows of the same rectangle, over other samples.
  void add(const TileSums& rows);

  Sum* at(Pixel pixel) {
    return &sums_[(size_t{pixel.y - rect_.y0} * rect_.width() + (pixel.x - rect_.x0)) *
                  channel_count_];
  }

 private:
  PixelRect rect_;
  uint32_t channel_count_;
  std::vector<Sum> sums_;
  FilmParts parts_;
};

// Its channels have names but no values yet. Its attributes say how to render it again.
Image image_header(const Shot& shot, const BlobId& scene);
// The same, with the channels of the shot's deep image too, if it has one.
Image header_of_both(const Shot& shot, const BlobId& scene);
// The flat image, black and with no samples.
Image blank_image(const Shot& shot, const BlobId& scene);

// Writes a tile's layers and its count into a flat image, a deep one, or one that has the channels
// of both. Different tiles may be written from different threads.
void develop(const FilmLayout& layout, const TileSums& tile, uint32_t samples, Image& image);
// Returns a tile's deep channels alone.
Image deep_tile(const FilmLayout& layout, const TileSums& tile, uint32_t samples);

}  // namespace ferry
