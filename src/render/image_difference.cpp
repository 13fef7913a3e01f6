#include "render/image_difference.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <span>

namespace ferry {
namespace {

struct ChannelDifference {
  uint64_t count = 0;
  size_t first = 0;
  size_t largest = 0;
};

// Marks the pixels that differ in `differing`.
ChannelDifference compare(std::span<const float> a, std::span<const float> b,
                          std::vector<bool>& differing) {
  ChannelDifference difference;
  double largest_gap = -1;
  for (size_t i = 0; i < a.size(); ++i) {
    if (std::bit_cast<uint32_t>(a[i]) == std::bit_cast<uint32_t>(b[i])) continue;
    differing[i] = true;
    if (difference.count++ == 0) difference.first = i;
    double gap = std::abs(double{a[i]} - double{b[i]});
    if (std::isnan(gap)) gap = std::numeric_limits<double>::infinity();
    if (gap > largest_gap) {
      largest_gap = gap;
      difference.largest = i;
    }
  }
  return difference;
}

std::string format_window(const PixelRect& window) {
  return fmt::format("{},{},{},{}", window.x0, window.y0, window.x1, window.y1);
}

void describe_pixels(const Image& a, const Image& b, std::vector<std::string>& lines) {
  const PixelRect& window = a.window;
  std::vector<bool> differing(window.area());
  for (const auto& channel : a.channels) {
    if (!b.channels.contains(channel.first)) continue;
    const std::vector<float>& in_a = channel.second;
    const std::vector<float>& in_b = b.channels.at(channel.first);
    const ChannelDifference difference = compare(in_a, in_b, differing);
    if (difference.count == 0) continue;
    const auto pixel = [&](size_t i) {
      return fmt::format("at {},{} ({} against {})", window.x0 + i % window.width(),
                         window.y0 + i / window.width(), in_a[i], in_b[i]);
    };
    lines.push_back(fmt::format("channel {}: {} of {} pixels differ, first {}, most {}",
                                channel.first, difference.count, window.area(),
                                pixel(difference.first), pixel(difference.largest)));
  }
  if (const auto count = std::count(differing.begin(), differing.end(), true); count > 0) {
    lines.push_back(fmt::format("in all, {} of {} pixels differ", count, window.area()));
  }
}

void describe_extra_channels(const Image& image, std::string_view ordinal, const Image& other,
                             std::vector<std::string>& lines) {
  for (const auto& [name, values] : image.channels) {
    if (!other.channels.contains(name)) {
      lines.push_back(fmt::format("channel {}: only in the {} image", name, ordinal));
    }
  }
}

}  // namespace

std::vector<std::string> describe_differences(const Image& a, const Image& b) {
  std::vector<std::string> lines;
  if (a.width != b.width || a.height != b.height) {
    lines.push_back(
        fmt::format("frame: {}x{} against {}x{}", a.width, a.height, b.width, b.height));
  }
  describe_extra_channels(a, "first", b, lines);
  describe_extra_channels(b, "second", a, lines);
  if (a.window == b.window) {
    describe_pixels(a, b, lines);
  } else {
    lines.push_back(fmt::format("data window: {} against {}", format_window(a.window),
                                format_window(b.window)));
  }
  return lines;
}

}  // namespace ferry
