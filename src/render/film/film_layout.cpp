#include "render/film/film_layout.h"

#include <fmt/format.h>

namespace ferry {
namespace {

using Source = FilmLayout::Channel::Source;

constexpr uint32_t kAlpha = 3;
// These are offsets from the first sum of the passes.
constexpr uint32_t kDiffuse = 0;
constexpr uint32_t kSpecular = 3;

}  // namespace

FilmLayout::FilmLayout(const Shot& shot)
    : groups_(shot),
      parts_(shot),
      hit_layers_(mean_layers_of(shot.aovs)),
      has_cuts_(shot.is_training) {
  const Aovs& aovs = shot.aovs;
  add_channels("", "RGB", Source::kBeauty, 0);
  add_channels("", "A", Source::kMean, kAlpha);
  ungrouped_ = has_cuts_ ? kFirstOfCut + 4 : kAlpha + 1;
  for (const HitLayer& layer : hit_layers_) {
    add_channels(layer.name, layer.letters, layer.is_length ? Source::kMeanOverHits : Source::kMean,
                 ungrouped_);
    ungrouped_ += static_cast<uint32_t>(layer.letters.size());
  }

  add_path_layers(aovs);

  summed_groups_ = aovs.light_groups ? static_cast<uint32_t>(groups_.names().size()) : 1;
  channel_count_ =
      ungrouped_ + 3 * (summed_groups_ - 1) + (aovs.shadow_catcher ? kSumsOfCatchers : 0);
  FERRY_ASSERT(channel_count_ <= kMaxChannels);
  for (LightGroup group = 0; group != summed_groups_ && aovs.light_groups; ++group)
    add_channels("light_" + groups_.names()[group], "RGB", Source::kMean, first_of(group));
  if (aovs.shadow_catcher) add_channels(kCatcherLayer, "RGB", Source::kShadowCatcher, 0);
}

void FilmLayout::add_path_layers(const Aovs& aovs) {
  first_of_paths_ = ungrouped_;
  const std::vector<PathLayer> layers = path_layers_of(aovs, groups_.names());
  if (layers.empty()) return;
  paths_ = std::make_shared<const PathLayers>(layers, groups_);
  if (aovs.diffuse) add_channels("diffuse", "RGB", Source::kMean, first_of_paths_ + kDiffuse);
  if (aovs.specular) add_channels("specular", "RGB", Source::kMean, first_of_paths_ + kSpecular);
  if (aovs.emission) add_channels("emission", "RGB", Source::kEmission, 0);
  for (uint32_t i = aovs.has_passes() ? 2 : 0; i < layers.size(); ++i)
    add_channels(layers[i].name, "RGB", Source::kMean, first_of_paths_ + 3 * i);
  ungrouped_ += 3 * static_cast<uint32_t>(layers.size());
}

void FilmLayout::add_channels(std::string_view layer, std::string_view letters, Source source,
                              uint32_t first_index) {
  for (const char letter : letters) {
    channels_.push_back(
        {fmt::format("{}{}{}", layer, layer.empty() ? "" : ".", letter), source, first_index++});
  }
}

size_t FilmLayout::pixel_bytes() const {
  return channel_count_ * sizeof(Sum) + parts_.bytes_in_a_unit();
}

uint32_t FilmLayout::add_first_hit(const FirstHit& hit, Sum* pixel) const {
  if (has_cuts_) {
    pixel[kFirstOfCut] += hit.cell;
    for (int i = 0; i < 3; ++i) pixel[kFirstOfCut + 1 + i] += to_sum(hit.albedo[i]);
    return kFirstOfCut + 4;
  }
  uint32_t next = kAlpha;
  pixel[next++] += to_sum(1);
  for (const HitLayer& layer : hit_layers_) {
    for (int i = 0; std::cmp_less(i, layer.letters.size()); ++i)
      pixel[next++] += to_sum(layer.value(hit, i));
  }
  return next;
}

uint32_t FilmLayout::add_caught_light(const Contribution& light, Sum* pixel) const {
  Sum* sums = pixel + (channel_count_ - kSumsOfCatchers) + first_sum_of(light.caught);
  for (int i = 0; i < (light.caught == Caught::kCount ? 1 : 3); ++i)
    sums[i] += to_sum(light.color[i]);
  return channel_count_;
}

// It is a mean over the samples in which the plate shows. Those that were not caught count as one.
float FilmLayout::factor_on_plate(const Sum* pixel, uint32_t samples, uint32_t channel) const {
  const auto sum = [&](Caught caught, uint32_t i) {
    return static_cast<double>(pixel[channel_count_ - kSumsOfCatchers + first_sum_of(caught) + i]);
  };
  const double open = samples * 0x1p40 - static_cast<double>(pixel[kAlpha]);
  const double in_plate = sum(Caught::kInPlate, channel);
  if (!(open > 0 && in_plate > 0)) return 1;
  const double share = min(sum(Caught::kCount, 0) / open, 1.0);
  return static_cast<float>(1 - share + share * (sum(Caught::kInScene, channel) / in_plate));
}

Sum FilmLayout::beauty(const Sum* pixel, uint32_t channel) const {
  Sum total = 0;
  for (size_t group = 0; group < summed_groups_; ++group)
    total += pixel[first_of(static_cast<LightGroup>(group)) + channel];
  return total;
}

void FilmLayout::develop(const Sum* pixel, uint32_t samples, std::span<float> values) const {
  const auto mean = [](Sum sum, double weight) {
    return weight > 0 ? static_cast<float>(static_cast<double>(sum) / weight) : 0;
  };
  const double all = samples * 0x1p40;
  const Sum* passes = pixel + first_of_paths_;
  for (size_t place = 0; place < channels_.size(); ++place) {
    const uint32_t i = channels_[place].index;
    float& value = values[place];
    switch (channels_[place].source) {
      case Source::kMean: value = mean(pixel[i], all); break;
      case Source::kMeanOverHits: value = mean(pixel[i], static_cast<double>(pixel[kAlpha])); break;
      case Source::kBeauty: value = mean(beauty(pixel, i), all); break;
      case Source::kEmission:
        value = mean(beauty(pixel, i) - passes[kDiffuse + i] - passes[kSpecular + i], all);
        break;
      case Source::kShadowCatcher: value = factor_on_plate(pixel, samples, i); break;
    }
  }
}

}  // namespace ferry
