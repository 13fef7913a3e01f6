#pragma once

#include "base/units.h"
#include "render/film/film.h"
#include "render/film/indirect_clamp.h"

namespace ferry {

// The indirect light of some samples of a rectangle of pixels, each by itself, until it has all
// arrived and can be clamped. It is empty if the shot has no clamp.
class SampleSums {
 public:
  SampleSums() = default;
  SampleSums(const IndirectClamp& clamp, const PixelRect& rect, uint32_t first_sample,
             uint32_t samples)
      : clamp_(clamp),
        rect_(rect),
        first_sample_(first_sample),
        samples_(samples),
        sums_(rect.area() * samples * clamp.channel_count()) {}

  // How many paths to take at once, so that their sums stay small.
  static uint64_t most_paths(const IndirectClamp& clamp) {
    if (clamp.channel_count() == 0) return std::numeric_limits<uint64_t>::max();
    return 256 * kKilobyte / (clamp.channel_count() * sizeof(Sum));
  }

  Sum* at(Pixel pixel, uint32_t sample) {
    const size_t place = size_t{pixel.y - rect_.y0} * rect_.width() + (pixel.x - rect_.x0);
    return &sums_[(place * samples_ + sample - first_sample_) * clamp_.channel_count()];
  }

  // Clamps each sample, and adds it to the sums of the same rectangle.
  void add_to(TileSums& tile) const {
    const Sum* sample = sums_.data();
    for (Sum* pixel = tile.sums().data(); sample != sums_.data() + sums_.size();
         pixel += tile.channel_count()) {
      for (uint32_t i = 0; i < samples_; ++i, sample += clamp_.channel_count())
        clamp_.add_sample(sample, pixel);
    }
  }

 private:
  IndirectClamp clamp_;
  PixelRect rect_;
  uint32_t first_sample_ = 0;
  uint32_t samples_ = 0;
  std::vector<Sum> sums_;
};

}  // namespace ferry
