#include "render/image/image_difference.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "render/image/layer_names.h"

namespace ferry {
namespace {

// Returns the window in the file's coordinates, where the frame's top left is zero.
std::array<int64_t, 4> data_window(const Image& image) {
  const int64_t left = image.overscan[0];
  const int64_t top = image.overscan[1];
  const PixelRect& window = image.window;
  return {window.x0 - left, window.y0 - top, window.x1 - left, window.y1 - top};
}

double gap_between(float a, float b) {
  const double gap = std::abs(double{a} - double{b});
  return std::isnan(gap) ? std::numeric_limits<double>::infinity() : gap;
}

}  // namespace

ImageDifference::ImageDifference(const Image& a, const Image& b)
    : pixels_(a.window.area()), have_one_window_(data_window(a) == data_window(b)) {
  if (a.width != b.width || a.height != b.height) {
    of_headers_.push_back(
        fmt::format("frame: {}x{} against {}x{}", a.width, a.height, b.width, b.height));
  }
  has_exact_header_difference_ = !of_headers_.empty() || !have_one_window_;
  note_extra_channels(a, "first", b);
  note_extra_channels(b, "second", a);
  if (have_one_window_) return;
  of_headers_.push_back(fmt::format("data window: {} against {}", fmt::join(data_window(a), ","),
                                    fmt::join(data_window(b), ",")));
}

void ImageDifference::note_extra_channels(const Image& image, std::string_view ordinal,
                                          const Image& other) {
  for (const auto& [name, values] : image.channels) {
    if (other.channels.contains(name)) continue;
    of_headers_.push_back(fmt::format("channel {}: only in the {} image", name, ordinal));
    has_exact_header_difference_ |= !is_in_layer(name, kDenoisedLayer);
  }
}

void ImageDifference::add(const Image& a, const Image& b) {
  const std::array<int64_t, 4> corner = data_window(a);
  const size_t width = a.window.width();
  std::vector<bool> differing(a.window.area());
  for (const auto& entry : a.channels) {
    if (!b.channels.contains(entry.first)) continue;
    const std::vector<float>& in_a = entry.second;
    const std::vector<float>& in_b = b.channels.at(entry.first);
    if (std::memcmp(in_a.data(), in_b.data(), in_a.size() * sizeof(float)) == 0) continue;
    const auto pixel = [&](size_t i) {
      return fmt::format("at {},{} ({} against {})", corner[0] + static_cast<int64_t>(i % width),
                         corner[1] + static_cast<int64_t>(i / width), in_a[i], in_b[i]);
    };
    Channel& channel = channels_[entry.first];
    for (size_t i = 0; i < in_a.size(); ++i) {
      if (std::bit_cast<uint32_t>(in_a[i]) == std::bit_cast<uint32_t>(in_b[i])) continue;
      differing[i] = true;
      if (channel.count++ == 0) channel.first = pixel(i);
      if (const double gap = gap_between(in_a[i], in_b[i]); gap > channel.largest_gap) {
        channel.largest_gap = gap;
        channel.largest = pixel(i);
      }
    }
  }
  differing_pixels_ += std::count(differing.begin(), differing.end(), true);
}

std::vector<std::string> ImageDifference::lines() const {
  std::vector<std::string> all = of_headers_;
  for (const auto& [name, channel] : channels_) {
    all.push_back(fmt::format("channel {}: {} of {} pixels differ, first {}, most {}", name,
                              channel.count, pixels_, channel.first, channel.largest));
  }
  if (differing_pixels_ > 0)
    all.push_back(fmt::format("in all, {} of {} pixels differ", differing_pixels_, pixels_));
  return all;
}

bool ImageDifference::has_exact_difference() const {
  const auto is_exact = [](const auto& entry) { return !is_in_layer(entry.first, kDenoisedLayer); };
  return has_exact_header_difference_ || std::ranges::any_of(channels_, is_exact);
}

std::vector<std::string> describe_differences(const Image& a, const Image& b) {
  ImageDifference difference(a, b);
  if (difference.have_one_window()) difference.add(a, b);
  return difference.lines();
}

}  // namespace ferry
