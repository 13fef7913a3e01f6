#pragma once

#include <filesystem>

#include "render/image/image.h"

// A deep image has a list of samples in each pixel (docs/deep.md). In memory it is an Image that
// has a channel for the list's length, and three for each place in the list. Unused places are
// zero. So its tiles are compressed, cropped and compared as any others are. That takes 388 bytes a
// pixel, so nothing holds more of it than a band.
namespace ferry {

inline constexpr uint32_t kMostDeepSamples = 32;
// What a sample has, as a file names it.
inline constexpr std::array<const char*, 3> kDeepValues = {"A", "Z", "ZBack"};
inline constexpr const char* kDeepCountsChannel = "deep.count";

// Such as deep00.A.
std::string deep_channel(size_t rank, size_t value);
inline bool has_deep_channels(const Image& image) {
  return image.channels.contains(kDeepCountsChannel);
}
// The new channels have no values.
Image with_deep_channels(Image header);
// The header of the deep image that goes with a flat one.
Image deep_header(const Image& flat);

// The name of the deep file beside that of a flat image: NAME.deep.exr for NAME.exr. It is empty
// for any other name, since a picture has no layers.
std::string deep_name_beside(const std::filesystem::path& flat);

// For people: the name of the shot's flat file, and that of any deep one.
std::string names_of_files(const std::string& flat, const Shot& shot);

// Points at the values of all the deep channels.
template <typename Float>
struct DeepPlanes {
  // `plane_of` takes a channel's name.
  explicit DeepPlanes(const auto& plane_of) : counts(plane_of(kDeepCountsChannel)) {
    for (size_t rank = 0; rank < samples.size(); ++rank) {
      for (size_t value = 0; value < kDeepValues.size(); ++value)
        samples[rank][value] = plane_of(deep_channel(rank, value));
    }
  }

  Float* counts;
  std::array<std::array<Float*, kDeepValues.size()>, kMostDeepSamples> samples{};
};

}  // namespace ferry
