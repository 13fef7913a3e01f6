#pragma once

#include <filesystem>
#include <memory>

#include "render/image/image.h"

namespace ferry {

// Reads an EXR file a few rows at a time. The channels of all its parts are one image, so they
// must share their windows. A channel whose name an earlier part has is named PART.CHANNEL. It
// reads a deep file as deep_image.h lays that out. It throws BadInput, which names the file, for
// all that an Image cannot hold.
class ExrReader {
 public:
  explicit ExrReader(const std::filesystem::path& path);
  ~ExrReader();

  // Its channels have no values.
  const Image& header() const { return header_; }
  // Fills each channel of `rows`, whose window is as wide as the file's, and lies within that.
  void read(Image& rows);

 private:
  struct Parts;

  const std::filesystem::path path_;
  std::unique_ptr<Parts> parts_;
  Image header_;
};

}  // namespace ferry
