#pragma once

#include <array>
#include <map>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "shading/shot/shot.h"

namespace ferry {

// The layers whose names begin with this are no exact function of the scene and the shot.
inline constexpr std::string_view kDenoisedLayer = "denoised";

// An image has this attribute if its colours were converted after the render. It names the space.
inline constexpr const char* kOcioSpaceAttribute = "ferry:ocio_space";

using ChannelTriple = std::array<std::string, 3>;

// LAYER.R, LAYER.G and LAYER.B. The beauty is the layer with no name.
ChannelTriple color_channels(std::string_view layer);

// For row vectors, in rows.
using Matrix44 = std::array<float, 16>;
// A rate, such as 24000 / 1001.
using Ratio = std::pair<int, unsigned>;

// A developed picture, as an EXR file holds it.
struct Image {
  uint32_t width = 0;  // Of the whole frame.
  uint32_t height = 0;
  PixelRect window;  // The part that has data, counted from the top left of the overscan.
  Overscan overscan{};
  ColorSpace color_space = ColorSpace::kRec709;  // That in which it was rendered.
  std::optional<ColorSpaceFacts> converted_to;
  bool has_transparent_sky = false;  // If not, the picture is opaque whatever its alpha.
  // Each covers the window, in rows from the top.
  std::map<std::string, std::vector<float>> channels;
  std::set<std::string> half_channels;  // Those that a file stores in 16 bits.
  std::map<std::string, std::variant<int, std::string, float, Ratio, Matrix44>> attributes;
  float pixel_aspect = 1;  // A pixel's width over its height.
  ExrSettings exr;         // Only the form of its file counts.

  // Gives every channel room for the window. What is new is zero.
  void allocate() {
    for (auto& entry : channels) entry.second.resize(window.area());
  }

  // An image with the same channels and attributes, which is all zeros in another window.
  Image blank(const PixelRect& other_window) const;

  // Removes all the other channels.
  void keep_only(const std::set<std::string>& names);

  // Sets a rectangle of one channel to zero, and returns the whole channel's values.
  float* cleared(const std::string& channel, const PixelRect& rect);

  // Gives the half channels the values that they will have in a file.
  void round_halves(const PixelRect& rect);

  // Three channels, interleaved. Setting them adds any that the image lacks.
  std::vector<Rgb> colors(const ChannelTriple& names) const;
  void set_colors(const ChannelTriple& names, std::span<const Rgb> colors);

  // The channels of the normals that guide a denoiser. They are the means if the image has those
  // as well as the closest sample's. The image may have neither.
  ChannelTriple guiding_normals() const;

  // Returns whether the image had that layer. With the denoised beauty go the other denoised
  // layers.
  bool remove_layer(std::string_view layer);

  // Of a pixel of the frame, in any channel.
  size_t place_of(uint32_t x, uint32_t y) const {
    return size_t{y - window.y0} * window.width() + (x - window.x0);
  }
};

// It is empty, with x0 == x1, if they share no pixel.
PixelRect intersection(const PixelRect& one, const PixelRect& other);
// Copies the pixels that their windows share, in each channel of `to`. `from` must have those.
void paste(const Image& from, Image& to);
// The pixels of a rectangle within its window.
Image cropped(const Image& image, const PixelRect& rect);

}  // namespace ferry
