#include "render/image.h"

#include "base/error.h"

namespace ferry {

ChannelTriple color_channels(std::string_view layer) {
  if (layer.empty()) return {"R", "G", "B"};
  const std::string name(layer);
  return {name + ".R", name + ".G", name + ".B"};
}

std::vector<Rgb> Image::colors(const ChannelTriple& names) const {
  std::vector<Rgb> colors(window.area());
  for (int channel = 0; channel < 3; ++channel) {
    const std::vector<float>& values = channels.at(names[channel]);
    for (size_t i = 0; i < colors.size(); ++i) colors[i][channel] = values[i];
  }
  return colors;
}

void Image::set_colors(const ChannelTriple& names, std::span<const Rgb> colors) {
  FERRY_ASSERT(colors.size() == window.area());
  for (int channel = 0; channel < 3; ++channel) {
    std::vector<float>& values = channels[names[channel]];
    values.resize(colors.size());
    for (size_t i = 0; i < colors.size(); ++i) values[i] = colors[i][channel];
  }
}

bool Image::remove_layer(std::string_view layer) {
  const std::string prefix = std::string(layer) + '.';
  const auto is_of_layer = [&](const auto& channel) { return channel.first.starts_with(prefix); };
  return std::erase_if(channels, is_of_layer) > 0;
}

Image cropped(const Image& image, const PixelRect& rect) {
  const PixelRect& window = image.window;
  FERRY_ASSERT(rect.x0 >= window.x0 && rect.y0 >= window.y0 && rect.x1 <= window.x1 &&
               rect.y1 <= window.y1);
  Image part{image.width, image.height, rect};
  for (const auto& [name, values] : image.channels) {
    std::vector<float>& kept = part.channels[name];
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      const float* row = &values[image.place_of(rect.x0, y)];
      kept.insert(kept.end(), row, row + rect.width());
    }
  }
  return part;
}

}  // namespace ferry
