#pragma once

#include <string>
#include <vector>

#include "render/image/image.h"

namespace ferry {

// Compares the frames, windows and channels of two images bit for bit, some rows at a time. So 0
// differs from -0, and a NaN equals itself. Attributes are not compared.
class ImageDifference {
 public:
  // Only their headers count.
  ImageDifference(const Image& a, const Image& b);

  // If not, their pixels cannot be compared.
  bool have_one_window() const { return have_one_window_; }
  // The same rows of each. They must come from the top down.
  void add(const Image& a, const Image& b);

  // One line for each way in which the images differ.
  std::vector<std::string> lines() const;
  // Whether anything differs but the denoised layers.
  bool has_exact_difference() const;

 private:
  struct Channel {
    uint64_t count = 0;
    double largest_gap = -1;
    std::string first;
    std::string largest;
  };

  void note_extra_channels(const Image& image, std::string_view ordinal, const Image& other);

  const uint64_t pixels_;
  const bool have_one_window_;
  std::vector<std::string> of_headers_;
  bool has_exact_header_difference_ = false;
  std::map<std::string, Channel> channels_;  // Those that differ.
  uint64_t differing_pixels_ = 0;
};

// The lines for two whole images; none if they are the same.
std::vector<std::string> describe_differences(const Image& a, const Image& b);

}  // namespace ferry
