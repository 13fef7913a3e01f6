#pragma once

#include "render/film/film_layout.h"

namespace ferry {

// Enforces a shot's `clamp`: all the indirect light of one sample adds no more than that to any
// channel of its pixel, and a sample that is under the limit keeps every bit.
//
// A shadow ray never reports back to its path, so no ray can know what its sample has gathered.
// Indirect light is therefore summed by sample (SampleSums, SplitSamples), and limited once it has
// all arrived. A sample has the sums of a pixel, without alpha and the layers of the first hit.
// Each of the two paths that a shadow catcher adds is limited as a sample of its own.
class IndirectClamp {
 public:
  IndirectClamp() = default;
  explicit IndirectClamp(const Shot& shot);

  // The number of a sample's sums, which is zero if the shot has no clamp.
  uint32_t channel_count() const { return channel_count_; }

  // The `clamped_sample` of some light. It is indirect if it has scattered twice or more.
  uint32_t mark(uint16_t sample, bool is_indirect) const {
    return channel_count_ > 0 && is_indirect ? sample + 1 : 0;
  }

  // Dims one ray's indirect light to the limit, and keeps its hue. So a firefly does not drown the
  // rest of its sample.
  Rgb dimmed(Rgb light) const {
    const float brightest = max_component(light);
    return brightest <= limit_ ? light : light * (limit_ / brightest);
  }

  // The same, for light that is to be divided. Neither it nor any part is dimmed again.
  Rgb under_limit(Rgb light) const {
    return max_component(light) <= limit_ ? light : dimmed(light) * (1 - 0x1p-20f);
  }

  void add_light(const Contribution& light, Sum* sample) const;
  // Adds a complete sample to its pixel. If it is over the limit, all its sums are scaled alike.
  void add_sample(const Sum* sample, Sum* pixel) const;
  // How many of a pixel's sums, from the first, that spans.
  uint32_t sums_spanned() const { return in_pixel(channel_count_ - 1) + 1; }

 private:
  uint32_t first_of(uint32_t group) const {
    return group == 0 || group_count_ == 1 ? 0 : sums_of_paths_ + 3 * group;
  }
  uint32_t in_pixel(uint32_t index) const { return index < 3 ? index : index + sums_of_hits_; }
  void add_caught_path(const Sum* sample, Caught caught, Sum* pixel) const;
  void add_scaled(const Sum* sample, uint32_t channel, double scale, Sum* pixel) const;

  float limit_ = 0;
  uint32_t group_count_ = 0;
  std::shared_ptr<const PathLayers> paths_;
  uint32_t sums_of_paths_ = 0;
  bool has_passes_ = false;
  uint32_t channel_count_ = 0;
  uint32_t sums_of_hits_ = 0;
  uint32_t sums_of_beauty_ = 0;  // Any others are those of the caught paths.
};

}  // namespace ferry
