#include "render/proof.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "render/film/tile_grid.h"

namespace ferry {
namespace {

std::string layer_of(const std::string& channel) {
  if (const size_t dot = channel.find('.'); dot != std::string::npos) return channel.substr(0, dot);
  return channel == "A" ? "alpha" : "beauty";
}

uint16_t upper_half(float value) {
  return static_cast<uint16_t>((std::bit_cast<uint32_t>(value) + 0x8000) >> 16);
}

}  // namespace

std::vector<std::string> layers_of(const Shot& shot) {
  const FilmLayout layout(shot);
  std::vector<std::string> layers;
  for (const FilmLayout::Channel& channel : layout.channels()) {
    const std::string layer = layer_of(channel.name);
    if (layers.empty() || layers.back() != layer) layers.push_back(layer);
  }
  std::ranges::move(layout.parts().layers(), std::back_inserter(layers));
  return layers;
}

PreviewEncoder::PreviewEncoder(const Shot& shot, const std::string& layer, uint32_t step)
    : layout_(shot), layer_(layer), step_(step) {
  if (const auto layers = layers_of(shot); std::ranges::count(layers, layer) == 0)
    throw BadInput("the shot has no such layer; it has {}", fmt::join(layers, ", "));
  if (!std::has_single_bit(step) || step > kMostStep)
    throw BadInput("the step must be a power of two, from 1 to {}", kMostStep);
  for (size_t channel = 0; channel < layout_.channels().size(); ++channel) {
    if (layer_of(layout_.channels()[channel].name) == layer) channels_.push_back(channel);
  }
  if (!channels_.empty() && layout_.channels()[channels_.front()].name.ends_with('R'))
    color_space_ = shot.color_space;
  if (channels_.size() == 1) channels_.assign(3, size_t{channels_.front()});
}

std::vector<uint16_t> PreviewEncoder::print(const TileSums& tile, uint32_t samples) const {
  const std::vector<Rgb> colours = channels_.empty()
                                       ? tile.parts().proof(layer_, {tile.rect(), step_}, samples)
                                       : means(tile, samples);
  std::vector<uint16_t> values;
  values.reserve(3 * colours.size());
  for (const Rgb& colour : colours) {
    for (int i = 0; i < 3; ++i) values.push_back(upper_half(colour[i]));
  }
  return values;
}

// Each square of pixels is developed as one pixel that has all their samples.
std::vector<Rgb> PreviewEncoder::means(const TileSums& tile, uint32_t samples) const {
  const PixelRect& rect = tile.rect();
  const TileGrid squares({0, 0, rect.width(), rect.height()}, step_);
  std::vector<Sum> total(tile.channel_count());
  std::vector<float> values(layout_.channels().size());
  const auto value = [&](size_t i) { return i < channels_.size() ? values[channels_[i]] : 0; };
  std::vector<Rgb> colours(squares.count());
  for (uint32_t place = 0; place < squares.count(); ++place) {
    const PixelRect square = squares.rect(place);
    std::ranges::fill(total, 0);
    for (uint32_t y = square.y0; y < square.y1; ++y) {
      const Sum* sum = &tile.sums()[(size_t{y} * rect.width() + square.x0) * total.size()];
      for (uint32_t x = square.x0; x < square.x1; ++x) {
        for (Sum& channel : total) channel += *sum++;
      }
    }
    layout_.develop(total.data(), samples * static_cast<uint32_t>(square.area()), values);
    colours[place] = to_rec709({value(0), value(1), value(2)}, color_space_);
  }
  return colours;
}

}  // namespace ferry
