#include "protocol/denoise_plan.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>

#include "render/film/film_layout.h"
#include "render/image/layer_names.h"

namespace ferry {
namespace {

constexpr int kMostLayerPatterns = 128;
constexpr size_t kLongestLayerPattern = 128;
constexpr const char* kAlphaLayer = "alpha";
static_assert(DenoisePlan::Strand().size() >= LightGroups::kMost + PathAutomaton::kMostLayers + 1);

// The place of each layer's red among the film's channels.
std::vector<std::pair<std::string, size_t>> layers_of_light(const FilmLayout& film) {
  std::vector<std::pair<std::string, size_t>> layers;
  for (size_t place = 0; place < film.channels().size(); ++place) {
    const FilmLayout::Channel& channel = film.channels()[place];
    if (channel.name.ends_with(".R") && channel.name != "albedo.R" &&
        channel.source != FilmLayout::Channel::Source::kShadowCatcher)
      layers.emplace_back(channel.name.substr(0, channel.name.size() - 2), place);
  }
  return layers;
}

// It gives the film some light for each way in which a path can end, and sees where that goes.
std::vector<DenoisePlan::Strand> strands_of(const Shot& shot, const FilmLayout& film,
                                            std::span<const size_t> reds) {
  const std::vector<std::string>& groups = film.groups().names();
  const size_t states = PathAutomaton(path_layers_of(shot.aovs, groups)).state_count();
  std::vector<DenoisePlan::Strand> strands;
  std::vector<float> values(film.channels().size());
  for (size_t source = 0; source <= groups.size(); ++source) {
    for (uint8_t state = 0; state != states; ++state) {
      const bool is_glow = source == groups.size();
      Contribution light{.color = {1, 0, 0},
                         .group = static_cast<LightGroup>(is_glow ? 0 : source)};
      light.states.set(0, {state, state});
      if (is_glow) light.states.end_in_glow();
      std::vector<Sum> sums(film.channel_count());
      film.add_light(light, sums.data());
      film.develop(sums.data(), 1, values);
      DenoisePlan::Strand strand;
      for (size_t layer = 0; layer < reds.size(); ++layer) strand[layer] = values[reds[layer]] > 0;
      if (std::ranges::count(strands, strand) == 0) strands.push_back(strand);
    }
  }
  return strands;
}

bool matches_layer(const std::string& pattern, const std::string& name) {
  return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

}  // namespace

DenoisePlan DenoisePlan::of(const Shot& shot, const pb::Denoising& asked) {
  DenoisePlan plan{.is_draft = asked.draft(), .has_alpha = shot.transparent_sky};
  if (asked.layers().empty()) return plan;
  if (asked.layers_size() > kMostLayerPatterns)
    throw BadInput("at most {} layers may be named for denoising", kMostLayerPatterns);
  const FilmLayout film(shot);
  const auto layers = layers_of_light(film);
  std::vector<std::string> names = {kAlphaLayer};
  for (const auto& layer : layers) names.push_back(layer.first);
  for (const std::string& pattern : asked.layers()) {
    if (pattern.size() <= kLongestLayerPattern &&
        std::ranges::any_of(names, std::bind_front(matches_layer, pattern)))
      continue;
    throw BadInput("no layer that can be denoised is named \"{:.60}\"; the shot has {}", pattern,
                   fmt::join(names, ", "));
  }

  const auto is_asked = [&](const std::string& name) {
    return std::ranges::any_of(asked.layers(),
                               [&](const std::string& one) { return matches_layer(one, name); });
  };
  plan.has_alpha |= is_asked(kAlphaLayer);
  std::vector<size_t> reds;
  for (const auto& [name, red] : layers) {
    if (!is_asked(name)) continue;
    if (std::ranges::count(names, denoised_name_of(name)) > 0)
      throw BadInput("the shot has a layer \"{}\" already", denoised_name_of(name));
    plan.layers.push_back(name);
    reds.push_back(red);
  }
  plan.strands = strands_of(shot, film, reds);
  return plan;
}

std::set<std::string> DenoisePlan::inputs(const Image& header) const {
  std::set<std::string> names;
  for (const ChannelTriple& guide : {color_channels("albedo"), header.guiding_normals()}) {
    if (header.channels.contains(guide[0])) names.insert(guide.begin(), guide.end());
  }
  for (const auto& [output, input] : outputs()) names.insert(input);
  return names;
}

std::map<std::string, std::string> DenoisePlan::outputs() const {
  std::map<std::string, std::string> sources;
  const auto add = [&](std::string_view output, std::string_view input) {
    for (int i = 0; i < 3; ++i) sources[color_channels(output)[i]] = color_channels(input)[i];
  };
  add(kDenoisedLayer, "");
  if (has_alpha) sources.emplace(kDenoisedAlpha, "A");
  for (const std::string& layer : layers) add(denoised_name_of(layer), layer);
  return sources;
}

void DenoisePlan::add_outputs(Image& image) const {
  for (const auto& [output, input] : outputs()) {
    image.channels.try_emplace(output);
    if (image.half_channels.contains(input)) image.half_channels.insert(output);
  }
}

}  // namespace ferry
