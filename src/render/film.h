#pragma once

#include <vector>

#include "render/image.h"
#include "render/mattes.h"

namespace ferry {

// A multiple of 2^-40. Integers add up to the same total in any order and any grouping, which is
// what lets a pixel's samples be summed on many machines.
using Sum = __int128;

// Rounds to the nearest. What is not a number counts as nothing, and the rest is kept within 2^50,
// so that 2^36 contributions cannot overflow.
inline Sum to_sum(float value) {
  const float scaled = value * 0x1p40f;
  if (std::abs(scaled) < 0x1p62f) return _mm_cvtss_si64(_mm_set_ss(scaled));
  return std::isnan(scaled) ? 0 : static_cast<Sum>(clamp(scaled, -0x1p90f, 0x1p90f));
}

// Which sums a pixel has: R, G, B and A, then those of each AOV that the shot asks for. Light goes
// to the sums of its group alone, and the first three are the default group's. The beauty is their
// total, so the groups add up to it exactly.
class FilmLayout {
 public:
  static constexpr uint32_t kMaxChannels = 8 + 3 * LightGroups::kMost;

  explicit FilmLayout(const Shot& shot);

  const LightGroups& groups() const { return groups_; }
  bool has_mattes() const { return aovs_.cryptomatte; }
  uint32_t channel_count() const { return channel_count_; }
  // The most memory that a pixel of a unit takes.
  size_t pixel_bytes() const;

  // Each of these adds to one pixel's sums, and returns how many of them, from the first, it spans.
  uint32_t add_light(const Contribution& light, Sum* pixel) const {
    const uint32_t first = first_of(light.group);
    for (int i = 0; i < 3; ++i) pixel[first + i] += to_sum(light.color[i]);
    return first + 3;
  }
  uint32_t add_first_hit(const FirstHit& hit, Sum* pixel) const;

  // Of the image's channels that are developed from sums.
  const std::vector<std::string>& names() const { return names_; }
  // The mean of each of those. Depth is the mean over the samples that hit something.
  void develop(const Sum* pixel, uint32_t samples, std::span<float> values) const;

 private:
  uint32_t first_of(LightGroup group) const {
    return group == 0 ? 0 : ungrouped_ + 3 * (group - 1);
  }

  Aovs aovs_;
  LightGroups groups_;
  std::vector<std::string> names_;
  uint32_t ungrouped_;  // The sums before those of the second group.
  uint32_t channel_count_;
};

// The sums of a rectangle of pixels, in rows, over some samples of each.
class TileSums {
 public:
  TileSums(const PixelRect& rect, uint32_t channel_count)
      : rect_(rect), channel_count_(channel_count), sums_(rect.area() * channel_count) {}

  const PixelRect& rect() const { return rect_; }
  uint32_t channel_count() const { return channel_count_; }
  std::span<Sum> sums() { return sums_; }
  std::span<const Sum> sums() const { return sums_; }

  Mattes& mattes() { return mattes_; }
  const Mattes& mattes() const { return mattes_; }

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
  Mattes mattes_;
};

// Its channels have names but no values yet. Its attributes say how to render it again.
Image image_header(const Shot& shot, const BlobId& scene);
// The same, black and with no samples.
Image blank_image(const Shot& shot, const BlobId& scene);

// Writes a tile's means and its count. Different tiles may be written from different threads.
void develop(const FilmLayout& layout, const TileSums& tile, uint32_t samples, Image& image);

}  // namespace ferry
