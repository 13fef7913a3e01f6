#include "render/image/image.h"

#include <algorithm>

#include "base/error.h"
#include "render/image/half_float.h"
#include "render/image/layer_names.h"

namespace ferry {

ChannelTriple color_channels(std::string_view layer) {
  if (layer.empty()) return {"R", "G", "B"};
  const std::string name(layer);
  return {name + ".R", name + ".G", name + ".B"};
}

Image Image::blank(const PixelRect& other_window) const {
  Image image{width,         height,       other_window,        overscan,
              color_space,   converted_to, has_transparent_sky, {},
              half_channels, attributes,   pixel_aspect,        exr};
  for (const auto& [name, values] : channels) image.channels[name].resize(other_window.area());
  return image;
}

float* Image::cleared(const std::string& channel, const PixelRect& rect) {
  float* values = channels.at(channel).data();
  for (uint32_t y = rect.y0; y < rect.y1; ++y)
    std::fill_n(values + place_of(rect.x0, y), rect.width(), 0.0F);
  return values;
}

void Image::round_halves(const PixelRect& rect) {
  for (const std::string& name : half_channels) {
    std::vector<float>& values = channels.at(name);
    for (uint32_t y = rect.y0; y < rect.y1; ++y) {
      for (float& value : std::span(values).subspan(place_of(rect.x0, y), rect.width()))
        value = float_of_half(half_bits(value));
    }
  }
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

ChannelTriple Image::guiding_normals() const {
  const std::string mean = "normal" + std::string(kMeanSuffix);
  const std::string layer = channels.contains(mean + ".X") ? mean : "normal";
  return {layer + ".X", layer + ".Y", layer + ".Z"};
}

void Image::keep_only(const std::set<std::string>& names) {
  std::erase_if(channels, [&](const auto& entry) { return !names.contains(entry.first); });
  std::erase_if(half_channels, [&](const std::string& name) { return !names.contains(name); });
}

bool Image::remove_layer(std::string_view layer) {
  std::erase_if(half_channels, [&](const std::string& name) { return is_in_layer(name, layer); });
  return std::erase_if(channels, [&](const auto& one) { return is_in_layer(one.first, layer); }) >
         0;
}

PixelRect intersection(const PixelRect& one, const PixelRect& other) {
  const PixelRect shared{max(one.x0, other.x0), max(one.y0, other.y0), min(one.x1, other.x1),
                         min(one.y1, other.y1)};
  return shared.x0 < shared.x1 && shared.y0 < shared.y1 ? shared : PixelRect{};
}

void paste(const Image& from, Image& to) {
  const PixelRect shared = intersection(from.window, to.window);
  for (auto& [name, values] : to.channels) {
    const std::vector<float>& given = from.channels.at(name);
    for (uint32_t y = shared.y0; y < shared.y1; ++y)
      std::copy_n(&given[from.place_of(shared.x0, y)], shared.width(),
                  &values[to.place_of(shared.x0, y)]);
  }
}

Image cropped(const Image& image, const PixelRect& rect) {
  const PixelRect& window = image.window;
  FERRY_ASSERT(rect.x0 >= window.x0 && rect.y0 >= window.y0 && rect.x1 <= window.x1 &&
               rect.y1 <= window.y1);
  Image part = image.blank(rect);
  paste(image, part);
  return part;
}

}  // namespace ferry
