#include "render/image/image_difference.h"

#include <fmt/format.h>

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

// Returns the window in the file's coordinates, where the frame's top left is zero.
std::array<int64_t, 4> data_window(const Image& image) {
  const int64_t left = image.overscan[0];
  const int64_t top = image.overscan[1];
  const PixelRect& window = image.window;
  return {window.x0 - left, window.y0 - top, window.x1 - left, window.y1 - top};
}

void describe_pixels(const Image& a, const Image& b, std::vector<std::string>& lines) {
  const PixelRect& window = a.window;
  const std::array<int64_t, 4> corner = data_window(a);
  std::vector<bool> differing(window.area());
  for (const auto& channel : a.channels) {
    if (!b.channels.contains(channel.first)) continue;
    const std::vector<float>& in_a = channel.second;
    const std::vector<float>& in_b = b.channels.at(channel.first);
    const ChannelDifference difference = compare(in_a, in_b, differing);
    if (difference.count == 0) continue;
    const auto pixel = [&](size_t i) {
      return fmt::format("at {},{} ({} against {})",
                         corner[0] + static_cast<int64_t>(i % window.width()),
                         corner[1] + static_cast<int64_t>(i / window.width()), in_a[i], in_b[i]);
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
  if (data_window(a) == data_window(b)) {
    describe_pixels(a, b, lines);
  } else {
    lines.push_back(fmt::format("data window: {} against {}", fmt::join(data_window(a), ","),
                                fmt::join(data_window(b), ",")));
  }
  return lines;
}

}  // namespace ferry
