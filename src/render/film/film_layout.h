#pragma once

#include <immintrin.h>

#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "render/film/contribution.h"
#include "render/film/mattes.h"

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

// Which sums a pixel has, and which channels of the image are developed from them. The sums are, in
// order and where the shot asks for them:
//
//   the default group's light, and alpha
//   the layers that describe the first hit, such as the albedo
//   the diffuse and the specular light of all groups
//   each further group's light
//
// The beauty is the total of the groups, and the emission pass is what the other two passes leave
// of it. So the groups add up to the beauty exactly, and so do the passes.
class FilmLayout {
 public:
  // Raise it if a shot's sums change their order, scale or meaning. Finished images are kept as
  // sums, so a version that raises it should go on developing the formats before.
  static constexpr uint8_t kFormat = 1;
  static constexpr uint32_t kMaxChannels = 19 + 3 * LightGroups::kMost;
  static constexpr uint32_t kSumsOfPasses = 6;

  struct Channel {
    enum class Source {
      kMean,          // Of the sum numbered `index`, over all samples.
      kMeanOverHits,  // The same, over the samples that hit something.
      kBeauty,        // For these two, `index` is 0 for red, 1 for green and 2 for blue.
      kEmission,
    };

    std::string name;
    Source source;
    uint32_t index;
  };

  explicit FilmLayout(const Shot& shot);

  const LightGroups& groups() const { return groups_; }
  bool has_mattes() const { return has_mattes_; }
  bool has_passes() const { return first_of_passes_ != 0; }
  // The number of sums.
  uint32_t channel_count() const { return channel_count_; }
  // The most memory that a pixel of a unit takes.
  size_t pixel_bytes() const;

  // Each of these adds to one pixel's sums, and returns how many of them, from the first, it spans.
  uint32_t add_light(const Contribution& light, Sum* pixel) const {
    const uint32_t first = first_of(light.group);
    for (int i = 0; i < 3; ++i) pixel[first + i] += to_sum(light.color[i]);
    if (!has_passes() || light.passes.is_emission()) return first + 3;
    add_to_passes(light, pixel + first_of_passes_);
    return max(first + 3, first_of_passes_ + kSumsOfPasses);
  }
  uint32_t add_first_hit(const FirstHit& hit, Sum* pixel) const;
  // Adds only to the diffuse and the specular sums, which start at `passes`.
  static void add_to_passes(const Contribution& light, Sum* passes);

  const std::vector<Channel>& channels() const { return channels_; }
  // Gives the value of each of those channels.
  void develop(const Sum* pixel, uint32_t samples, std::span<float> values) const;

 private:
  struct HitLayer;

  uint32_t first_of(LightGroup group) const {
    return group == 0 ? 0 : ungrouped_ + 3 * (group - 1);
  }
  void add_channels(std::string_view layer, std::string_view letters, Channel::Source source,
                    uint32_t first_index);
  Sum beauty(const Sum* pixel, uint32_t channel) const;

  LightGroups groups_;
  bool has_mattes_;
  std::vector<const HitLayer*> hit_layers_;
  std::vector<Channel> channels_;
  uint32_t first_of_passes_ = 0;
  uint32_t ungrouped_;  // The sums before those of the second group.
  uint32_t channel_count_;
};

}  // namespace ferry
