#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "render/film/film_parts.h"
#include "render/film/hit_layers.h"
#include "render/film/path_layers.h"

namespace ferry {

// Which sums a pixel has, and which channels of the image are developed from them. The sums are, in
// order and where the shot asks for them:
//
//   the default group's light, and alpha
//   the layers that describe the first hit, such as the albedo
//   the diffuse and the specular light of all groups
//   the light of each further path expression
//   each further group's light
//   the light of the shadow catchers in the scene and in the plate, and their samples (caught.h)
//
// The training of a light cache has a cut in the place of alpha: its cell's key, and its weight.
//
// The beauty is the total of the groups, and the emission pass is what the other two passes leave
// of it. So the groups add up to the beauty exactly, and so do the passes.
//
// What is not a sum is kept beside the sums, in the layout's parts.
class FilmLayout {
 public:
  // Raise it if a shot's sums change their order, scale or meaning. Finished images are kept as
  // sums, so a version that raises it should go on developing the formats before.
  static constexpr uint8_t kFormat = 1;
  static constexpr uint32_t kSumsOfCatchers = 7;
  static constexpr uint32_t kMaxChannels =
      13 + kSumsOfCatchers +
      3 * (LightGroups::kMost + PathAutomaton::kMostLayers + kMostPrimvarLayers);

  static constexpr uint32_t kFirstOfCut = 3;

  struct Channel {
    enum class Source {
      kMean,          // Of the sum numbered `index`, over all samples.
      kMeanOverHits,  // The same, over the samples that hit something.
      kBeauty,        // For these three, `index` is 0 for red, 1 for green and 2 for blue.
      kEmission,
      kShadowCatcher,
    };

    std::string name;
    Source source;
    uint32_t index;
  };

  explicit FilmLayout(const Shot& shot);

  const LightGroups& groups() const { return groups_; }
  // The parts of a tile that has no samples yet.
  const FilmParts& parts() const { return parts_; }
  // Null unless the shot has passes or light path expressions.
  const std::shared_ptr<const PathLayers>& paths() const { return paths_; }
  uint32_t sums_of_paths() const { return ungrouped_ - first_of_paths_; }
  // How many groups have sums of their own. It is all of them, or else one for all.
  uint32_t summed_groups() const { return summed_groups_; }
  // The number of sums.
  uint32_t channel_count() const { return channel_count_; }
  // The most memory that a pixel of a unit takes.
  size_t pixel_bytes() const;

  // Each of these adds to one pixel's sums, and returns how many of them, from the first, it spans.
  uint32_t add_light(const Contribution& light, Sum* pixel) const {
    if (light.caught != Caught::kNo) [[unlikely]]
      return add_caught_light(light, pixel);
    const uint32_t first = first_of(light.group);
    for (int i = 0; i < 3; ++i) pixel[first + i] += to_sum(light.color[i]);
    if (!paths_) return first + 3;
    paths_->add_light(light, pixel + first_of_paths_);
    return max(first + 3, ungrouped_);
  }
  uint32_t add_first_hit(const FirstHit& hit, Sum* pixel) const;

  const std::vector<Channel>& channels() const { return channels_; }
  // Gives the value of each of those channels.
  void develop(const Sum* pixel, uint32_t samples, std::span<float> values) const;

  // Where the three sums of a group begin, and those of the first path expression.
  uint32_t first_of(LightGroup group) const {
    return group == 0 || summed_groups_ == 1 ? 0 : ungrouped_ + 3 * (group - 1);
  }
  uint32_t first_of_paths() const { return first_of_paths_; }
  Sum beauty(const Sum* pixel, uint32_t channel) const;

 private:
  void add_channels(std::string_view layer, std::string_view letters, Channel::Source source,
                    uint32_t first_index);
  void add_path_layers(const Aovs& aovs);
  uint32_t add_caught_light(const Contribution& light, Sum* pixel) const;
  float factor_on_plate(const Sum* pixel, uint32_t samples, uint32_t channel) const;

  LightGroups groups_;
  FilmParts parts_;
  std::vector<HitLayer> hit_layers_;
  std::vector<Channel> channels_;
  std::shared_ptr<const PathLayers> paths_;
  uint32_t first_of_paths_;
  uint32_t summed_groups_;
  uint32_t ungrouped_;  // The sums before those of the second group.
  uint32_t channel_count_;
  bool has_cuts_;
};

}  // namespace ferry
